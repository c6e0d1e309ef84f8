package io.github.cinderholt.meridian;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.lang.reflect.Field;
import java.nio.channels.spi.AbstractInterruptibleChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

/** Work is told to stop, and the client continues, whatever else fails in the process. */
class StopNoticeTest extends ServerFixture {
  private final BlockingQueue<Campaign> leaders = new LinkedBlockingQueue<>();

  @Test
  void campaignStopsWithoutTimers() throws Exception {
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    try {
      Elector elector = startElector(Duration.ofSeconds(2), unblocked::join, "a", "b");
      Campaign draining = leaders.take();
      Campaign working = leaders.take();
      elector.setElections(List.of(working.getElection()));
      getTimers().execute(unblocked::join);
      CompletableFuture<MeridianException> stop = CompletableFuture.supplyAsync(working::awaitStop);
      assertEquals(Code.LOCK_LOST, stop.get().getCode());
      assertEquals(Code.LOCK_LOST, draining.getStopCause().orElseThrow().getCode());
    } finally {
      unblocked.complete(null);
    }
  }

  @Test
  void blockedInterruptionDelaysNoCall() throws Exception {
    SlowChannel channel = new SlowChannel();
    try {
      Elector elector = startElector(Duration.ofSeconds(10), channel::read, "a");
      channel.reading.get();
      channel.unblocked.completeOnTimeout(null, 30, TimeUnit.SECONDS);
      elector.setElections(List.of());
      waitUntil(() -> !channel.isOpen());
      assertTrue(client.get(path + "/a").held());
      assertFalse(channel.unblocked.isDone());
    } finally {
      channel.unblocked.complete(null);
    }
  }

  @Test
  void blockedStagesDelayNoInterruptionAtThreadLimit() throws Exception {
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    CompletableFuture<Void> interrupted = new CompletableFuture<>();
    Runnable work =
        () -> {
          while (!Thread.interrupted() && !unblocked.isDone()) {
            LockSupport.parkNanos(1_000_000);
          }
          interrupted.complete(null);
        };
    // The workers of earlier clients are not subject to the limit.
    client.close();
    waitUntil(StopNoticeTest::stopIdleWorkers);
    try (ThreadLimit limit = new ThreadLimit()) {
      client = MeridianClient.connect(server.getConfig());
      Session session = client.createSession();
      Grant grant = session.acquire(path + "-plain");
      for (int index = 0; index < 100; index++) {
        grant.onEnd().thenRun(unblocked::join);
      }
      final Elector elector = startElector(Duration.ofSeconds(10), work, "a");
      leaders.take();
      limit.setReached(true);
      session.close();
      elector.setElections(List.of());
      interrupted.get(20, TimeUnit.SECONDS);
    } finally {
      unblocked.complete(null);
    }
  }

  @Test
  void slowReadsDelayNoOtherInterruptionAtThreadLimit() throws Exception {
    // There are more reads than idle workers.
    String[] elections = {"a", "b", "c", "d", "e", "f", "g", "h"};
    BlockingQueue<SlowChannel> channels = new LinkedBlockingQueue<>();
    CompletableFuture<Void> interrupted = new CompletableFuture<>();
    Runnable readSlowly =
        () -> {
          SlowChannel channel = new SlowChannel();
          channel.reading.thenRun(() -> channels.add(channel));
          channel.read();
        };
    Runnable awaitInterruption =
        () -> {
          while (!Thread.interrupted()) {
            LockSupport.park();
          }
          interrupted.complete(null);
        };
    client.close();
    waitUntil(StopNoticeTest::stopIdleWorkers);
    try (ThreadLimit limit = new ThreadLimit()) {
      client = MeridianClient.connect(server.getConfig());
      final Elector waiting = startElector(Duration.ofSeconds(10), awaitInterruption, "z");
      final var waitingLeader = leaders.take();
      Elector reading = startElector(Duration.ofSeconds(10), readSlowly, elections);
      waitUntil(() -> channels.size() == elections.length);
      limit.setReached(true);
      reading.setElections(List.of());
      waitUntil(() -> leaders.stream().allMatch(campaign -> campaign.getStopCause().isPresent()));
      waiting.setElections(List.of());
      waitUntil(() -> waitingLeader.getStopCause().isPresent());
      interrupted.get(3, TimeUnit.SECONDS);
    } finally {
      channels.forEach(channel -> channel.unblocked.complete(null));
    }
  }

  @Test
  void stackOverflowInValidityCheckEndsNoGrant() throws Exception {
    Grant grant = client.createSession().acquire(path);
    for (int index = 0; index < 20; index++) {
      assertThrows(StackOverflowError.class, () -> checkRecursively(grant));
      Thread.sleep(30);
    }
    grant.release();
  }

  @Test
  void blockedLogKeepsNoElection() throws Exception {
    CompletableFuture<Boolean> isLoggable = new CompletableFuture<>();
    Logger logger = Logger.getLogger(Elector.class.getName());
    logger.setFilter(record -> isLoggable.join());
    try {
      startElector(Duration.ofSeconds(10), () -> List.of().get(0), "a");
      waitUntil(() -> leaders.size() >= 2);
    } finally {
      isLoggable.complete(false);
      logger.setFilter(null);
    }
  }

  @Test
  void errorInTimerEndsGrantsAndClientRecovers() throws Exception {
    Session session = client.createSession();
    Grant grant = session.acquire(path);
    ScheduledThreadPoolExecutor timers = getTimers();
    Scheduler scheduler = (Scheduler) readField(client, "scheduler");
    Runnable failure =
        () -> {
          timers.getQueue().clear();
          throw new OutOfMemoryError("injected");
        };
    scheduler.runLocked(() -> scheduler.schedule(0, failure));
    assertTrue(grant.onEnd().get().getMessage().contains("injected"));
    assertTrue(session.acquire(path + "/other").isValid());
  }

  @Test
  void clientReconnectsAfterThreadLimit() throws Exception {
    try (ThreadLimit limit = new ThreadLimit();
        MeridianClient limited = MeridianClient.connect(server.getConfig())) {
      Grant grant = limited.createSession().acquire(path);
      Object connection = readField(readField(limited, "link"), "connection");
      limit.setReached(true);
      ((AutoCloseable) readField(connection, "transport")).close();
      waitUntil(() -> limit.getFailureCount() >= 3);
      limit.setReached(false);
      assertEquals(grant.getToken(), limited.get(path).token());
      assertTrue(grant.isValid());
    }
  }

  private static boolean checkRecursively(Grant grant) {
    return grant.isValid() && checkRecursively(grant);
  }

  /** Returns whether no worker of the callback pools is left. */
  private static boolean stopIdleWorkers() {
    List<Thread> workers =
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().matches("meridian-(callback|interrupter)"))
            .toList();
    workers.forEach(Thread::interrupt);
    return workers.isEmpty();
  }

  private Elector startElector(Duration ttl, Runnable work, String... elections)
      throws InterruptedException {
    leaders.clear();
    return client.startElector(
        ElectorConfig.builder(path, "worker").elections(List.of(elections)).ttl(ttl).build(),
        campaign -> {
          campaign.awaitLeadership();
          leaders.add(campaign);
          work.run();
        });
  }

  private ScheduledThreadPoolExecutor getTimers() throws ReflectiveOperationException {
    return (ScheduledThreadPoolExecutor) readField(readField(client, "scheduler"), "timers");
  }

  private static Object readField(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  /** Like a FileChannel, it makes an interruption wait for the read in progress. */
  private static final class SlowChannel extends AbstractInterruptibleChannel {
    final CompletableFuture<Void> reading = new CompletableFuture<>();
    final CompletableFuture<Void> unblocked = new CompletableFuture<>();

    void read() {
      begin();
      reading.complete(null);
      unblocked.join();
    }

    @Override
    protected void implCloseChannel() {
      unblocked.join();
    }
  }
}
