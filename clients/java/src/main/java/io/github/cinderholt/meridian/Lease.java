package io.github.cinderholt.meridian;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * What the holder of a lock or the leader of an election can do. Once it ends it is never valid
 * again.
 */
public interface Lease {
  /**
   * Returns the fencing token, or an election's term. Pass it with each write to a guarded
   * resource.
   */
  long getToken();

  /**
   * Returns the path of the only lock.
   *
   * @throws MeridianException with {@code FAILED_PRECONDITION} for several locks, because no one of
   *     them fences all; see {@link Grant#getPaths}
   */
  String getPath();

  /** Returns how long the lease lasts if no further renewal succeeds, or zero if it has ended. */
  Duration getRemaining();

  /**
   * Reads the clock, so the result is correct even after a garbage collection pause or a suspend.
   */
  default boolean isValid() {
    return !getRemaining().isZero();
  }

  /** Replaces the lock's value and keeps the token. Concurrent calls take effect in order. */
  void proclaim(byte[] value) throws InterruptedException;

  /** Like {@link #proclaim}, without blocking. */
  CompletableFuture<Void> proclaimAsync(byte[] value);
}
