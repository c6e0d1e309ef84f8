package io.github.cinderholt.meridian.internal.core;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.ThreadLimit;
import java.lang.reflect.Constructor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The expected failures of docs/known-issues for {@code onEnd} stages. */
class EndStageKnownIssuesTest {
  private static final String UNEXPECTED_PASS =
      "unexpected pass: make this an ordinary test, and delete its page in docs/known-issues";
  private static final long TTL_MS = 10_000;
  private static final int STAGE_COUNT = 8000;

  private final CompletableFuture<Void> notice = new CompletableFuture<>();

  private EndStages admitStages() {
    EndStages stages = new EndStages();
    stages.getReservedMs(TTL_MS, 0);
    for (int index = 0; index < STAGE_COUNT; index++) {
      stages.admitFuture();
      EndStages.countNotice(notice);
    }
    return stages;
  }

  @AfterEach
  void completeNotices() {
    notice.complete(null);
  }

  @Test
  void changeToFastKeepsGrantsWithEndStages() {
    final long fastLeaseMs = 3500;
    EndStages stages = admitStages();
    assertFalse(stages.isLeaseTooShort());
    stages.getReservedMs(fastLeaseMs, 0);
    assertThrows(
        AssertionError.class, () -> assertFalse(stages.isLeaseTooShort()), UNEXPECTED_PASS);
  }

  @Test
  void endStagesPrecedeTheNextGrantOnSlowLink() {
    final double requiredMs = STAGE_COUNT * 0.4;
    final double driftMarginMs = 0.22 * TTL_MS;
    EndStages stages = admitStages();
    assertTrue(stages.getReservedMs(TTL_MS, 0) + driftMarginMs >= requiredMs);
    double availableMs = stages.getReservedMs(TTL_MS, 5500) + driftMarginMs;
    assertThrows(
        AssertionError.class, () -> assertTrue(availableMs >= requiredMs), UNEXPECTED_PASS);
  }

  @Test
  @Timeout(60)
  void blockedStageDelaysNoOtherAtThreadLimit() throws Exception {
    // The shared pool has idle workers from other tests.
    Constructor<CallbackPool> constructor = CallbackPool.class.getDeclaredConstructor(String.class);
    constructor.setAccessible(true);
    CallbackPool pool = constructor.newInstance("test");
    CompletableFuture<Thread> worker = new CompletableFuture<>();
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    CompletableFuture<Void> secondStage = new CompletableFuture<>();
    CallbackPool.addClient();
    try (ThreadLimit limit = new ThreadLimit()) {
      pool.reserveWorker();
      limit.setReached(true);
      pool.execute(
          () -> {
            worker.complete(Thread.currentThread());
            unblocked.join();
          });
      pool.execute(() -> secondStage.complete(null));
      final Thread thread = worker.get();
      assertThrows(
          TimeoutException.class,
          () -> secondStage.get(100, TimeUnit.MILLISECONDS),
          UNEXPECTED_PASS);
      unblocked.complete(null);
      secondStage.get();
      while (thread.isAlive()) {
        thread.interrupt();
        thread.join(10);
      }
    } finally {
      unblocked.complete(null);
      CallbackPool.removeClient();
    }
  }
}
