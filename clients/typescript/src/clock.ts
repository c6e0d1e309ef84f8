import os from "node:os";

/** A difference between two readings of the clock can be this much too small. */
export const CLOCK_RESOLUTION_MS = 10;

let offsetMs = 0;
let lastWallTime = 0;

/**
 * Returns monotonic milliseconds, including the time that the system was suspended.
 *
 * On macOS, performance.now() counts that time. On Linux only the uptime does, in steps of 10 ms, so the result is
 * raised to it. Reading the uptime takes several system calls, so it is skipped while the wall clock, which any suspend
 * changes, shows the same millisecond. The wall clock's value is never used.
 */
export function readClock(): number {
  const wallTime = Date.now();
  if (process.platform === "linux" && wallTime !== lastWallTime) {
    lastWallTime = wallTime;
    offsetMs = Math.max(offsetMs, os.uptime() * 1000 - performance.now());
  }
  return performance.now() + offsetMs;
}

/** Returns a random delay between half of delayMs and delayMs. */
export function addJitter(delayMs: number): number {
  return (delayMs * (1 + Math.random())) / 2;
}
