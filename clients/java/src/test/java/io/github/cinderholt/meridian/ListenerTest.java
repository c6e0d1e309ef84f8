package io.github.cinderholt.meridian;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.MeridianException.Code;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The listeners of grants and elections, and the threads that a client keeps. */
class ListenerTest extends ServerFixture {
  private static class RecordingListener implements ElectionListener {
    final BlockingQueue<Candidacy> assignments = new LinkedBlockingQueue<>();
    final BlockingQueue<Lease> terms = new LinkedBlockingQueue<>();
    final BlockingQueue<Code> stops = new LinkedBlockingQueue<>();

    @Override
    public void onAssigned(Candidacy candidacy) {
      assignments.add(candidacy);
    }

    @Override
    public void onElected(Candidacy candidacy, Lease leadership) {
      terms.add(leadership);
    }

    @Override
    public void onStop(Candidacy candidacy, MeridianException cause) {
      stops.add(cause.getCode());
    }
  }

  @Test
  void grantListenersShareOneThreadEvenAtThreadLimit() throws Exception {
    BlockingQueue<Code> causes = new LinkedBlockingQueue<>();
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    try (ThreadLimit limit = new ThreadLimit();
        MeridianClient limited = MeridianClient.connect(server.getConfig())) {
      Session session = limited.createSession();
      List<Grant> grants = List.of(session.acquire(path + "a"), session.acquire(path + "b"));
      for (Grant grant : grants) {
        grant.addEndListener(
            cause -> {
              threads.add(Thread.currentThread());
              causes.add(cause.getCode());
              throw new IllegalStateException("it must not keep others from their notices");
            });
      }
      limit.setReached(true);
      grants.get(0).release();
      assertEquals(Code.NOT_HELD, causes.take());
      session.close();
      assertEquals(Code.CLOSED, causes.take());
      grants.get(0).addEndListener(cause -> causes.add(cause.getCode()));
      assertEquals(Code.NOT_HELD, causes.take());
      limit.setReached(false);
    }
    assertEquals(1, threads.size());
  }

  @Test
  void electionIsHeldOnlyFromDeclareReadyToFinish() throws Exception {
    RecordingListener listener = new RecordingListener();
    try (Elector elector = client.startElector(createConfig().build(), listener)) {
      Candidacy candidacy = listener.assignments.take();
      assertNull(listener.terms.poll(200, TimeUnit.MILLISECONDS));
      candidacy.declareReady();
      Lease term = listener.terms.take();
      elector.setElections(List.of());
      assertEquals(Code.HANDOVER, listener.stops.take());
      Thread.sleep(200);
      assertEquals(term.getToken(), client.get(term.getPath()).token());
      candidacy.finish();
      candidacy.finish();
      waitUntil(() -> !client.get(term.getPath()).held());
    }
    assertTrue(listener.stops.isEmpty());
  }

  @Test
  void endOfTermDuringHandoverIsReportedOnce() throws Exception {
    RecordingListener listener = new RecordingListener();
    Elector elector =
        client.startElector(
            createConfig().shutdownTimeout(Duration.ofSeconds(1)).build(), listener);
    Candidacy candidacy = listener.assignments.take();
    candidacy.declareReady();
    final Lease term = listener.terms.take();
    elector.setElections(List.of());
    assertEquals(Code.HANDOVER, listener.stops.take());
    assertFails(Code.SHUTDOWN_TIMEOUT, elector::close);
    assertEquals(Code.SHUTDOWN_TIMEOUT, listener.stops.take());
    assertFalse(term.isValid());
    assertNull(listener.stops.poll(200, TimeUnit.MILLISECONDS));
    candidacy.finish();
  }

  @Test
  void failedListenerIsStoppedAndCampaignsAgainAfterDelay() throws Exception {
    BlockingQueue<Long> stopTimes = new LinkedBlockingQueue<>();
    ElectionListener listener =
        new ElectionListener() {
          @Override
          public void onElected(Candidacy candidacy, Lease leadership) {
            throw new IllegalStateException("missing book");
          }

          @Override
          public void onStop(Candidacy candidacy, MeridianException cause) {
            stopTimes.add(System.nanoTime());
            candidacy.finish();
          }
        };
    client.startElector(createConfig().build(), listener);
    long firstStopAt = stopTimes.take();
    assertTrue(stopTimes.take() - firstStopAt >= TimeUnit.SECONDS.toNanos(1));
  }

  @Test
  void failedStopEndsTermBeforeItsRelease() throws Exception {
    RecordingListener listener =
        new RecordingListener() {
          @Override
          public void onStop(Candidacy candidacy, MeridianException cause) {
            throw new IllegalStateException("the work continues");
          }
        };
    Elector elector =
        client.startElector(createConfig().ttl(Duration.ofSeconds(4)).build(), listener);
    listener.assignments.take().declareReady();
    Lease term = listener.terms.take();
    final long deadline = System.nanoTime() + term.getRemaining().toNanos();
    elector.setElections(List.of());
    waitUntil(() -> !term.isValid());
    waitUntil(() -> !client.get(term.getPath()).held());
    assertTrue(System.nanoTime() - deadline >= 0);
  }

  @Test
  void closedClientLeavesNoThread() throws Exception {
    CompletableFuture<Void> leading = new CompletableFuture<>();
    client.startElector(
        createConfig().shutdownTimeout(Duration.ofHours(1)).build(),
        campaign -> {
          campaign.awaitLeadership();
          leading.complete(null);
          Thread.sleep(Long.MAX_VALUE);
        });
    leading.get();
    client.watchPrefix(path).take();
    Session session = client.createSession();
    session.acquireAsync(List.of(path), CallOptions.DEFAULT).get().addEndListener(cause -> {});
    client.close();
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(15);
    waitUntil(() -> listClientThreads().isEmpty() || System.nanoTime() - deadline > 0);
    assertEquals(List.of(), listClientThreads());
  }

  private static List<String> listClientThreads() {
    return Thread.getAllStackTraces().keySet().stream()
        .map(Thread::getName)
        .filter(name -> name.startsWith("meridian-"))
        .toList();
  }

  private ElectorConfig.Builder createConfig() {
    return ElectorConfig.builder(path, "worker").elections(List.of("a"));
  }
}
