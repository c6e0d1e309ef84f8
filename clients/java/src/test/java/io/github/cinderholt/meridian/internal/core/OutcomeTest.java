package io.github.cinderholt.meridian.internal.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.github.cinderholt.meridian.ThreadLimit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class OutcomeTest {
  @Test
  void futuresCompleteAtThreadLimit() throws Exception {
    Scheduler scheduler = new Scheduler();
    Outcome<Void> outcome = new Outcome<>(scheduler);
    scheduler.runLocked(() -> outcome.succeed(null));
    outcome.toFuture().get(1, TimeUnit.MINUTES);
    Outcome<Void> pending = new Outcome<>(scheduler);
    CompletableFuture<?>[] stages = new CompletableFuture<?>[200];
    for (int index = 0; index < stages.length; index++) {
      stages[index] = pending.toFuture().thenRun(() -> LockSupport.parkNanos(5_000_000));
    }
    try (ThreadLimit limit = new ThreadLimit()) {
      limit.setReached(true);
      scheduler.runLocked(() -> pending.succeed(null));
      CompletableFuture.allOf(stages).get(1, TimeUnit.MINUTES);
    }
  }

  /** Only the completing thread holds the mutex. */
  @Test
  void listenersRunOnlyOnCompletingThread() throws Exception {
    Scheduler scheduler = new Scheduler();
    Outcome<Void> outcome = new Outcome<>(scheduler);
    CompletableFuture<Void> waiter = CompletableFuture.runAsync(outcome::awaitUninterruptibly);
    List<Thread> threads = new CopyOnWriteArrayList<>();
    for (int index = 0; index < 2; index++) {
      outcome.addListener(
          (value, error) -> {
            threads.add(Thread.currentThread());
            // A waiter that woke now could run the other listener.
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100));
          });
    }
    scheduler.runLocked(() -> outcome.succeed(null));
    waiter.get(1, TimeUnit.MINUTES);
    assertEquals(List.of(Thread.currentThread(), Thread.currentThread()), threads);
  }
}
