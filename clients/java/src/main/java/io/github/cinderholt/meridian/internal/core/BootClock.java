package io.github.cinderholt.meridian.internal.core;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.function.LongSupplier;

/**
 * Monotonic milliseconds, including the time that the system was suspended, which {@link
 * System#nanoTime} omits.
 *
 * <p>Java 17 cannot read {@code CLOCK_BOOTTIME}, so the result is raised to {@code /proc/uptime},
 * which has steps of 10 ms. Without that file, as on macOS, every forward jump of the wall clock
 * counts as a suspend, which can only end a grant early.
 */
public final class BootClock {
  /** A difference between two readings can be this much too small. */
  public static final long RESOLUTION_MS = 12;

  private static final BootClock SYSTEM =
      new BootClock(
          () -> Math.floorDiv(System.nanoTime(), 1_000_000),
          System::currentTimeMillis,
          openUptime());

  private final LongSupplier monotonicClock;
  private final LongSupplier wallClock;
  private final LongSupplier uptimeClock;
  private long offsetMs;
  private long lastWallTime = Long.MIN_VALUE;
  // Bounds on the wall clock less the monotonic clock, which only a suspend or a step changes.
  private long minWallOffsetMs = Long.MIN_VALUE;
  private long maxWallOffsetMs = Long.MAX_VALUE;

  /** All clocks count milliseconds. {@code uptimeClock} may be null. */
  BootClock(LongSupplier monotonicClock, LongSupplier wallClock, LongSupplier uptimeClock) {
    this.monotonicClock = monotonicClock;
    this.wallClock = wallClock;
    this.uptimeClock = uptimeClock;
    offsetMs = -monotonicClock.getAsLong();
  }

  public static long now() {
    return SYSTEM.readMillis();
  }

  synchronized long readMillis() {
    long before = monotonicClock.getAsLong();
    long wallTime = wallClock.getAsLong();
    // Any suspend changes the wall clock, so the system calls run at most once per millisecond.
    if (wallTime == lastWallTime) {
      return before + offsetMs;
    }
    lastWallTime = wallTime;
    if (uptimeClock != null) {
      offsetMs = Math.max(offsetMs, uptimeClock.getAsLong() - monotonicClock.getAsLong());
    } else {
      // With a reading on each side, preemption is not taken for a jump.
      recordWallOffset(wallTime - monotonicClock.getAsLong() - 2, wallTime - before + 2);
    }
    return monotonicClock.getAsLong() + offsetMs;
  }

  private void recordWallOffset(long minMs, long maxMs) {
    if (minMs > maxWallOffsetMs) {
      offsetMs += maxMs - minWallOffsetMs;
    }
    boolean hasJumped = minMs > maxWallOffsetMs || maxMs < minWallOffsetMs;
    minWallOffsetMs = hasJumped ? minMs : Math.max(minMs, minWallOffsetMs);
    maxWallOffsetMs = hasJumped ? maxMs : Math.min(maxMs, maxWallOffsetMs);
  }

  private static LongSupplier openUptime() {
    RandomAccessFile file; // An interruption of a reading thread would close a FileChannel.
    try {
      file = new RandomAccessFile("/proc/uptime", "r");
    } catch (IOException error) {
      return null;
    }
    byte[] buffer = new byte[64];
    return () -> {
      try {
        file.seek(0);
        String text = new String(buffer, 0, file.read(buffer), StandardCharsets.US_ASCII);
        return Math.round(Double.parseDouble(text.substring(0, text.indexOf(' '))) * 1000);
      } catch (IOException error) {
        throw new UncheckedIOException("read /proc/uptime", error);
      }
    };
  }
}
