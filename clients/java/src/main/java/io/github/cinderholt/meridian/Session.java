package io.github.cinderholt.meridian;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Acquires locks and renews them. It outlives the loss of its grants. Locks are not reentrant.
 *
 * <p>An interruption, a timeout, or canceling a returned future withdraws the acquisition, even if
 * the server had just granted it.
 */
public interface Session extends AutoCloseable {
  /** Waits in the FIFO queue of {@code namespace/name}. */
  default Grant acquire(String path) throws InterruptedException {
    return acquire(List.of(path), CallOptions.DEFAULT);
  }

  /** Like {@link #acquire(String)}, but fails with {@code TIMEOUT} after {@code timeout}. */
  default Grant acquire(String path, Duration timeout) throws InterruptedException {
    return acquire(List.of(path), CallOptions.ofTimeout(timeout));
  }

  /** Like {@link #acquire(String)}, with {@link CallOptions#withShared}. */
  default Grant acquireShared(String path) throws InterruptedException {
    return acquire(List.of(path), CallOptions.DEFAULT.withShared());
  }

  /** Like {@link #acquire(String)}, with {@link CallOptions#withPermits}. */
  default Grant acquirePermit(String path, int permitCount) throws InterruptedException {
    return acquire(List.of(path), CallOptions.DEFAULT.withPermits(permitCount));
  }

  /** Waits for up to 32 locks of one namespace, and takes all or none. */
  Grant acquire(List<String> paths, CallOptions options) throws InterruptedException;

  /** Like {@link #acquire(List, CallOptions)}, without blocking. */
  CompletableFuture<Grant> acquireAsync(List<String> paths, CallOptions options);

  /** Returns an empty result if the lock is taken. */
  default Optional<Grant> tryAcquire(String path) throws InterruptedException {
    return tryAcquire(List.of(path), CallOptions.DEFAULT);
  }

  /** Returns an empty result if any lock is taken. */
  Optional<Grant> tryAcquire(List<String> paths, CallOptions options) throws InterruptedException;

  /** Like {@link #tryAcquire(List, CallOptions)}, without blocking. */
  CompletableFuture<Optional<Grant>> tryAcquireAsync(List<String> paths, CallOptions options);

  /**
   * Waits until the session leads the election. Observers see {@code value}. Releasing the grant
   * resigns.
   */
  Grant campaign(String path, byte[] value, CallOptions options) throws InterruptedException;

  /** Like {@link #campaign}, without blocking. */
  CompletableFuture<Grant> campaignAsync(String path, byte[] value, CallOptions options);

  /**
   * Ends the session's grants and acquisitions with {@code CLOSED}. It frees their locks once they
   * are released, or after 500 ms.
   */
  @Override
  void close();
}
