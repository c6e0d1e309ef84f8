package io.github.cinderholt.meridian.internal.core;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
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
  private volatile long offsetMs;
  private volatile boolean hasAssumedSuspend;
  private volatile long lastWallTime = Long.MIN_VALUE;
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

  /** Returns whether a step of the wall clock may have been counted as a suspend. */
  static boolean mayBeAhead() {
    return SYSTEM.hasAssumedSuspend;
  }

  long readMillis() {
    return wallClock.getAsLong() == lastWallTime
        ? monotonicClock.getAsLong() + offsetMs
        : updateAndReadMillis();
  }

  private synchronized long updateAndReadMillis() {
    long before = monotonicClock.getAsLong();
    long wallTime = wallClock.getAsLong();
    // Any suspend changes the wall clock, so the system calls run at most once per millisecond.
    if (wallTime == lastWallTime) {
      return before + offsetMs;
    }
    if (uptimeClock != null) {
      offsetMs = Math.max(offsetMs, uptimeClock.getAsLong() - monotonicClock.getAsLong());
    } else {
      // With a reading on each side, preemption is not taken for a jump.
      recordWallOffset(wallTime - monotonicClock.getAsLong() - 2, wallTime - before + 2);
    }
    lastWallTime = wallTime; // This publishes offsetMs to readMillis.
    return monotonicClock.getAsLong() + offsetMs;
  }

  private void recordWallOffset(long minMs, long maxMs) {
    if (minMs > maxWallOffsetMs) {
      hasAssumedSuspend = true;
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
        // The first field has two decimals. Parsing it in place works with a full heap.
        long centiseconds = 0;
        for (int index = 0, size = file.read(buffer); index < size; index++) {
          if (buffer[index] == ' ') {
            break;
          } else if (buffer[index] != '.') {
            centiseconds = 10 * centiseconds + buffer[index] - '0';
          }
        }
        return 10 * centiseconds;
      } catch (IOException error) {
        throw new UncheckedIOException("read /proc/uptime", error);
      }
    };
  }
}
