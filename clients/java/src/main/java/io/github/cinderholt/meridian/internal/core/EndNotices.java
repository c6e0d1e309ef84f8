package io.github.cinderholt.meridian.internal.core;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reserves time for the {@code onEnd} stages and the terms of the process. All grants can be lost
 * together. Each stage that blocks needs a new thread, and each term's thread must wake.
 */
final class EndNotices {
  private static final double THREAD_START_MS = 0.3;
  private static final double MAX_VALIDITY_FRACTION = 0.3;
  private static final AtomicLong PENDING_COUNT = new AtomicLong();

  private long longestValidityMs;

  /** Counts {@code notice} until it completes, and returns a future with its result. */
  static <T> CompletableFuture<T> countNotice(CompletableFuture<T> notice) {
    PENDING_COUNT.incrementAndGet();
    return notice.whenComplete((value, error) -> PENDING_COUNT.decrementAndGet());
  }

  /**
   * Returns how long before the end of {@code validityMs} the notices of one namespace session must
   * start. It does not fall with the validities of an isolated region.
   */
  long getLeadTimeMs(long validityMs) {
    longestValidityMs = Math.max(longestValidityMs, validityMs);
    return (long)
        Math.min(PENDING_COUNT.get() * THREAD_START_MS, longestValidityMs * MAX_VALIDITY_FRACTION);
  }
}
