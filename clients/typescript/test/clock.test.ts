import assert from "node:assert/strict";
import os from "node:os";
import { test } from "node:test";
import type * as Clock from "../src/clock.js";

// The uptime has steps of 10 ms with /proc/uptime, and of 1 s without it.
for (const stepMs of [10, 1000]) {
  const options = { skip: process.platform !== "linux" };
  await test(`every suspend counts with uptime steps of ${stepMs} ms`, options, async (context) => {
    let [runningMs, suspendedMs, wallStepMs] = [0, 0, 0];
    const roundDown = (timeMs: number) => timeMs - (timeMs % stepMs);
    context.mock.method(performance, "now", () => runningMs);
    context.mock.method(os, "uptime", () => roundDown(50_000 + runningMs + suspendedMs) / 1000);
    context.mock.method(Date, "now", () => Math.floor(1e12 + runningMs + suspendedMs + wallStepMs));
    // The query gives this test its own instance of the module's state.
    const { readClock, CLOCK_RESOLUTION_MS } = (await import(`../src/clock.js?${stepMs}`)) as typeof Clock;

    let previous = readClock();
    function measureInterval(): number {
      const start = previous;
      previous = readClock();
      return previous - start;
    }
    for (const suspendMs of [900, 30, 5990, 400, 999, 60_001, 15]) {
      runningMs += 130.5;
      assert(measureInterval() >= 130.5);
      suspendedMs += suspendMs;
      assert(measureInterval() >= suspendMs - CLOCK_RESOLUTION_MS, `a suspend of ${suspendMs} ms was not counted`);
    }
    for (wallStepMs of [3_600_000, -3_600_000]) {
      const intervalMs = measureInterval();
      assert(intervalMs >= 0 && intervalMs <= stepMs, `a step of the wall clock counted as ${intervalMs} ms`);
    }
    // Without a suspend, the clock gains at most one step in all.
    const start = previous - runningMs;
    for (let index = 0; index < 1000; index++, runningMs += 7.3) measureInterval();
    assert(readClock() - runningMs - start <= stepMs);
  });
}
