package io.github.cinderholt.meridian.internal.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class OutcomeTest {
  @Test
  @Timeout(120)
  void listenersRunOnlyOnCompletingThread() throws InterruptedException {
    Outcome<Void> outcome = new Outcome<>(new Scheduler());
    CompletableFuture<Void> waiterReturned = new CompletableFuture<>();
    Set<Thread> listenerThreads = ConcurrentHashMap.newKeySet();
    outcome.addListener((value, error) -> listenerThreads.add(Thread.currentThread()));
    // A future runs its latest stage first, so the waiter would take the one above meanwhile.
    outcome.addListener((value, error) -> waiterReturned.join());
    Thread waiter =
        new Thread(
            () -> {
              outcome.awaitUninterruptibly();
              waiterReturned.complete(null);
            });
    waiter.start();
    while (waiter.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    outcome.succeed(null);
    assertEquals(Set.of(Thread.currentThread()), listenerThreads);
  }
}
