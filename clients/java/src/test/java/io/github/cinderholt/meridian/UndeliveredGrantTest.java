package io.github.cinderholt.meridian;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A grant that the application never gets leaves no minimum hold. */
class UndeliveredGrantTest extends ServerFixture {
  @Test
  void cancellationBetweenTheGrantAndItsDeliveryEndsTheHold() throws Exception {
    CallOptions options = CallOptions.DEFAULT.withMinHold(Duration.ofHours(1));
    Session session = client.createSession();
    List<String> canceledPaths = new ArrayList<>();
    // The delay converges to the round trip, so that many cancellations cross their grants.
    long delayNanos = 100_000;
    for (int index = 0; index < 500; index++) {
      CompletableFuture<Grant> future = session.acquireAsync(List.of(path + index), options);
      long dueAt = System.nanoTime() + delayNanos;
      while (System.nanoTime() < dueAt) {
        Thread.onSpinWait();
      }
      if (future.cancel(false)) {
        canceledPaths.add(path + index);
        delayNanos = Math.min(delayNanos * 11 / 10, 10_000_000);
      } else {
        future.get().close();
        delayNanos = delayNanos * 10 / 11;
      }
    }
    session.close();
    Session other = client.createSession();
    for (String canceledPath : canceledPaths) {
      try (Grant grant = other.tryAcquire(canceledPath).orElse(null)) {
        assertTrue(grant != null, canceledPath + " is retained");
      }
    }
  }
}
