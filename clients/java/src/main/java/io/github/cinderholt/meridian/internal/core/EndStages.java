package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Reserves threads and time for the {@code onEnd} stages of a process that has thousands. All
 * grants can be lost together, each stage that blocks needs a thread, and the JVM starts one at a
 * time.
 */
public final class EndStages {
  private static final double THREAD_START_MS = 0.4;

  /** A start takes up to 2 ms on busy CPUs. This many fit in 0.22 of a validity of one second. */
  private static final int LATE_STARTS_PER_SECOND = 100;

  private static final double MAX_RESERVED_FRACTION = 0.3;

  /** All stages together may take this part of the lease. It leaves 0.1 before the next grant. */
  private static final double MAX_START_FRACTION = MAX_RESERVED_FRACTION + 0.12;

  /** A response must leave this part of the validity, which covers two renewal intervals. */
  private static final double MIN_REMAINING_FRACTION = 2.0 / Renewer.RENEWALS_PER_TTL;

  /** The default lease of the fast policy. */
  private static final long FAST_LEASE_MS = 3500;

  private static final AtomicLong PENDING_COUNT = new AtomicLong();

  private long longestValidityMs;
  private volatile long leaseMs;
  private volatile long admittedLeaseMs;

  /** Counts {@code notice} until it completes, and returns a future with its result. */
  public static <T> CompletableFuture<T> countNotice(CompletableFuture<T> notice) {
    PENDING_COUNT.incrementAndGet();
    CallbackPool.COMPLETIONS.adjustSpareCount(1);
    return notice.whenComplete(
        (value, error) -> {
          PENDING_COUNT.decrementAndGet();
          CallbackPool.COMPLETIONS.adjustSpareCount(-1);
        });
  }

  /** Starts now the threads of those stages for which a loss may leave no time. */
  void startThreads() {
    long lateStartCount = leaseMs * LATE_STARTS_PER_SECOND / 1000;
    CallbackPool.COMPLETIONS.keepSpareWorkers((int) (PENDING_COUNT.get() - lateStartCount));
  }

  /** Throws unless the stage of a further future could start before the next grant. */
  void admitFuture() {
    if (PENDING_COUNT.get() >= getMaxCount()) {
      throw new MeridianException(Code.RESOURCE_EXHAUSTED, describeLimit());
    }
    admittedLeaseMs = Math.max(admittedLeaseMs, leaseMs);
  }

  /**
   * Returns whether the validity of the last {@link #getReservedMs} is too short for futures that a
   * longer one has admitted. It must then extend no deadline.
   */
  boolean isLeaseTooShort() {
    return leaseMs < admittedLeaseMs && PENDING_COUNT.get() > getMaxCount();
  }

  String describeLimit() {
    String format =
        "the process has %d pending onEnd futures, and a validity of %d ms leaves time to start"
            + " the stages of only %d before the next grant; use addEndListener";
    return format.formatted(PENDING_COUNT.get(), leaseMs, getMaxCount());
  }

  private long getMaxCount() {
    return (long) (leaseMs * MAX_START_FRACTION / THREAD_START_MS);
  }

  /**
   * Returns how long before the end of {@code validityMs} the grants of one namespace session must
   * end. Validities fall in the same way when the owner is isolated and when its lease is
   * shortened. The result follows them down to {@link #FAST_LEASE_MS}, so that the session outlasts
   * a change of policy, and then stays, so that time remains reserved.
   */
  long getReservedMs(long validityMs, long roundTripMs) {
    longestValidityMs = Math.max(longestValidityMs, validityMs);
    leaseMs = Math.max(validityMs, Math.min(longestValidityMs, FAST_LEASE_MS));
    double neededMs = PENDING_COUNT.get() * THREAD_START_MS;
    double spareMs = leaseMs * (1 - MIN_REMAINING_FRACTION) - roundTripMs;
    double limitMs = Math.min(spareMs, leaseMs * MAX_RESERVED_FRACTION);
    return Math.round(Math.max(0, Math.min(neededMs, limitMs)));
  }
}
