package io.github.cinderholt.meridian.shedlock;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Detects a {@code lockAtLeastFor} that is so close to a task's period that runs are skipped. A
 * provider learns the period only from successive attempts.
 */
final class PeriodMonitor {
  /** At the default max_clock_drift, the service prolongs a minimum hold by 22%. */
  private static final double MAX_PERIOD_FRACTION = 0.8;

  private static final int MAX_NAME_COUNT = 1000;

  /** The time of each name's last attempt, the least recent first. */
  private final Map<String, Long> attemptTimes = new LinkedHashMap<>(16, 0.75f, true);

  /** Returns a warning if only the prolongation makes the minimum hold outlast the period. */
  synchronized Optional<String> recordAttempt(String name, Duration lockAtLeastFor, long nowNanos) {
    Long previousNanos = attemptTimes.put(name, nowNanos);
    if (attemptTimes.size() > MAX_NAME_COUNT) {
      attemptTimes.remove(attemptTimes.keySet().iterator().next());
    }
    if (previousNanos == null) {
      return Optional.empty();
    }
    Duration period = Duration.ofNanos(nowNanos - previousNanos);
    Duration limit = Duration.ofMillis((long) (period.toMillis() * MAX_PERIOD_FRACTION));
    if (lockAtLeastFor.compareTo(limit) > 0 && lockAtLeastFor.compareTo(period) <= 0) {
      String format =
          "lockAtLeastFor (%s) of %s can skip runs, because the service prolongs it to allow for"
              + " clock drift; for a period of %s, it must be at most %s";
      return Optional.of(format.formatted(lockAtLeastFor, name, period, limit));
    }
    return Optional.empty();
  }
}
