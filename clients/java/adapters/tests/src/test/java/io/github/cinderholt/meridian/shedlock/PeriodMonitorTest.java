package io.github.cinderholt.meridian.shedlock;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PeriodMonitorTest {
  @Test
  void findsALockAtLeastForThatSkipsRuns() {
    PeriodMonitor monitor = new PeriodMonitor();
    long period = TimeUnit.MINUTES.toNanos(15);
    assertEquals(Optional.empty(), monitor.recordAttempt("job", Duration.ofMinutes(14), 0));
    String warning = monitor.recordAttempt("job", Duration.ofMinutes(14), period).orElseThrow();
    assertTrue(warning.endsWith("for a period of PT15M, it must be at most PT12M"), warning);
    assertEquals(
        Optional.empty(), monitor.recordAttempt("job", Duration.ofMinutes(12), 2 * period));
    // A value above the period skips runs on purpose.
    assertEquals(
        Optional.empty(), monitor.recordAttempt("job", Duration.ofMinutes(16), 3 * period));
  }
}
