import os from "node:os";

/** A difference between two readings of the clock can be this much too small. */
export const CLOCK_RESOLUTION_MS = 10;

/** The step of os.uptime() where /proc/uptime is not readable, as under systemd's ProcSubset=pid. */
const COARSE_UPTIME_STEP_MS = 1000;

/** The highest value so far of the uptime less performance.now(). */
let offsetMs = 0;
/** The sum of the allowances for suspended time that a coarse uptime may have omitted. */
let allowanceMs = 0;
let hasFineUptime = false;
let lastWallTime = 0;
/** Bounds on the wall clock less performance.now(), which only a suspend or a step of the wall clock changes. */
let wallOffsetBounds = { minMs: -Infinity, maxMs: Infinity };

/**
 * Returns monotonic milliseconds, including the time that the system was suspended.
 *
 * On macOS, performance.now() counts that time. On Linux only the uptime does, normally in steps of 10 ms, so the result
 * is raised to it. An uptime in whole seconds can omit almost a second of a suspend, so the result then also gains a
 * second at each possible suspend, which can only end a grant early.
 *
 * Reading the uptime takes several system calls, so it is skipped while the wall clock, which any suspend changes, shows
 * the same millisecond. The wall clock's value never enters the result.
 */
export function readClock(): number {
  if (process.platform === "linux" && Date.now() !== lastWallTime) {
    const mayHaveSuspended = detectWallClockJump();
    const uptimeSeconds = os.uptime();
    offsetMs = Math.max(offsetMs, uptimeSeconds * 1000 - performance.now());
    hasFineUptime ||= !Number.isInteger(uptimeSeconds);
    if (mayHaveSuspended && !hasFineUptime) allowanceMs += COARSE_UPTIME_STEP_MS;
  }
  return performance.now() + offsetMs + allowanceMs;
}

/** Returns whether readClock has counted time that may not have passed. */
export function mayClockBeAhead(): boolean {
  return allowanceMs > 0;
}

/** Reads the wall clock between two readings of performance.now(), so that preemption is not taken for a jump. */
function detectWallClockJump(): boolean {
  const before = performance.now();
  lastWallTime = Date.now();
  const current = { minMs: lastWallTime - performance.now() - 1, maxMs: lastWallTime - before + 2 };
  const intersection = {
    minMs: Math.max(current.minMs, wallOffsetBounds.minMs),
    maxMs: Math.min(current.maxMs, wallOffsetBounds.maxMs),
  };
  const hasJumped = intersection.minMs > intersection.maxMs;
  wallOffsetBounds = hasJumped ? current : intersection;
  return hasJumped;
}

/** Returns a random delay between half of delayMs and delayMs. */
export function addJitter(delayMs: number): number {
  return (delayMs * (1 + Math.random())) / 2;
}
