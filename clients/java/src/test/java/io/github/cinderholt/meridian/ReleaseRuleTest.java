package io.github.cinderholt.meridian;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.MeridianException.Code;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A lock passes on early only if its work is known to have stopped. */
class ReleaseRuleTest extends ServerFixture {
  private static final long MIN_DELAY_MS = 450;

  private static void assertDelayedSince(long startedAt) {
    long delayMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startedAt);
    assertTrue(delayMs >= MIN_DELAY_MS, "the lock passed on after " + delayMs + " ms");
  }

  @Test
  void closeKeepsAnUnreleasedLockForTheStopTimeout() throws Exception {
    Session holder = client.createSession();
    holder.acquire(path);
    long startedAt = System.nanoTime();
    new Thread(holder::close).start();
    try (Grant successor = client.createSession().acquire(path)) {
      assertDelayedSince(startedAt);
    }
  }

  /** A blocked listener delays the next, as thousands of thread starts delay an onEnd stage. */
  @Test
  void closeLeavesLockToExpireWhileItsNoticeIsQueued() throws Exception {
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    Session holder = client.createSession();
    Grant grant = holder.acquire(path);
    grant.addEndListener(cause -> unblocked.join());
    grant.addEndListener(cause -> {});
    try {
      holder.close();
      assertTrue(client.get(path).held());
    } finally {
      unblocked.complete(null);
    }
  }

  @Test
  void stopTimeoutOfCloseStartsAtTheLastNotice() throws Exception {
    CompletableFuture<Long> notifiedAt = new CompletableFuture<>();
    Session holder = client.createSession();
    Grant grant = holder.acquire(path);
    grant.addEndListener(cause -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(250)));
    grant.addEndListener(cause -> notifiedAt.complete(System.nanoTime()));
    new Thread(holder::close).start();
    try (Grant successor = client.createSession().acquire(path)) {
      assertDelayedSince(notifiedAt.get());
    }
  }

  @Test
  void failedHandlerEndsItsTermOneStopTimeoutBeforeTheRelease() throws Exception {
    CompletableFuture<Lease> term = new CompletableFuture<>();
    CompletableFuture<Long> failedAt = new CompletableFuture<>();
    Campaign.Handler handler =
        campaign -> {
          term.complete(campaign.awaitLeadership());
          failedAt.join();
          throw new IllegalStateException("missing book");
        };
    ElectorConfig config = ElectorConfig.builder(path, "worker").elections(List.of("a")).build();
    try (Elector elector = client.startElector(config, handler)) {
      String election = term.get().getPath();
      CompletableFuture<Grant> successor =
          client.createSession().acquireAsync(List.of(election), CallOptions.DEFAULT);
      waitUntil(() -> client.get(election).waiterCount() == 1);
      failedAt.complete(System.nanoTime());
      try (Grant grant = successor.get()) {
        assertDelayedSince(failedAt.get());
        assertFalse(term.get().isValid());
      }
    }
  }

  @Test
  void electorRejectsMoreHandlersThanItCanNotifyInTime() throws Exception {
    List<String> names = IntStream.range(0, 1001).mapToObj(Integer::toString).toList();
    ElectorConfig.Builder builder = ElectorConfig.builder(path, "worker");
    Campaign.Handler handler = Campaign::awaitStop;
    try (Elector elector = client.startElector(builder.build(), handler)) {
      MeridianException error =
          assertThrows(MeridianException.class, () -> elector.setElections(names));
      assertEquals(Code.INVALID_ARGUMENT, error.getCode());
      assertTrue(error.getMessage().contains("maxHandlerCount (1000)"), error.getMessage());
    }
    ElectorConfig config = builder.elections(names).build();
    assertFails(Code.INVALID_ARGUMENT, () -> client.startElector(config, handler));
  }
}
