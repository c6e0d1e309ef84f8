package io.github.cinderholt.meridian.internal.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class BootClockTest {
  private long monotonicMs = 5000;
  private long wallMs = 1_800_000_000_000L;
  private long uptimeMs = 7003;

  @Test
  void uptimeCountsSuspendAndIgnoresWallClock() {
    BootClock clock = new BootClock(() -> monotonicMs, () -> wallMs, () -> uptimeMs / 10 * 10);
    long start = clock.readMillis();
    wallMs += 60_000;
    assertEquals(start, clock.readMillis());
    uptimeMs += 506;
    wallMs -= 60_000;
    assertEquals(506, clock.readMillis() - start, BootClock.RESOLUTION_MS);
  }

  @Test
  void withoutUptimeOnlyForwardJumpsCount() {
    BootClock clock = new BootClock(() -> monotonicMs, () -> wallMs, null);
    long start = clock.readMillis();
    monotonicMs += 100;
    wallMs += 100;
    assertEquals(start + 100, clock.readMillis());
    wallMs -= 60_000;
    assertEquals(start + 100, clock.readMillis());
    wallMs += 500;
    assertEquals(605, clock.readMillis() - start, 5);
  }
}
