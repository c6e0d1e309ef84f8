package io.github.cinderholt.meridian.internal.core;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reserves time for the {@code onEnd} stages of a process that has thousands. All grants can be
 * lost together, each stage that blocks needs a new thread, and the JVM starts one at a time.
 */
final class EndStages {
  private static final double THREAD_START_MS = 0.4;

  /** The next grant follows a deadline by 0.22 of the validity. Stages may use this part of it. */
  private static final double UNRESERVED_FRACTION = 0.08;

  private static final double MAX_RESERVED_FRACTION = 0.3;

  /** A response must leave this part of the validity, which covers two renewal intervals. */
  private static final double MIN_REMAINING_FRACTION = 2.0 / Renewer.RENEWALS_PER_TTL;

  /** The default lease of the fast policy. */
  private static final long FAST_LEASE_MS = 3500;

  private static final AtomicLong PENDING_COUNT = new AtomicLong();

  private long longestValidityMs;

  /** Counts {@code notice} until it completes, and returns a future with its result. */
  static <T> CompletableFuture<T> countNotice(CompletableFuture<T> notice) {
    PENDING_COUNT.incrementAndGet();
    return notice.whenComplete((value, error) -> PENDING_COUNT.decrementAndGet());
  }

  /**
   * Returns how long before the end of {@code validityMs} the grants of one namespace session must
   * end. Validities fall in the same way when the owner is isolated and when its lease is
   * shortened. The result follows them down to {@link #FAST_LEASE_MS}, so that the session outlasts
   * a change of policy, and then stays, so that time remains reserved.
   */
  long getReservedMs(long validityMs, long roundTripMs) {
    longestValidityMs = Math.max(longestValidityMs, validityMs);
    long leaseMs = Math.max(validityMs, Math.min(longestValidityMs, FAST_LEASE_MS));
    double neededMs = PENDING_COUNT.get() * THREAD_START_MS - leaseMs * UNRESERVED_FRACTION;
    double spareMs = leaseMs * (1 - MIN_REMAINING_FRACTION) - roundTripMs;
    double limitMs = Math.min(spareMs, leaseMs * MAX_RESERVED_FRACTION);
    return Math.round(Math.max(0, Math.min(neededMs, limitMs)));
  }
}
