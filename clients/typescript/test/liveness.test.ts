import assert from "node:assert/strict";
import { test } from "node:test";
import { LivenessMonitor } from "../src/liveness.js";

const cases: [hasStandby: boolean, answerTicks: number[], expected: number][] = [
  [false, [], 5],
  [true, [], 3],
  [true, [2], 3],
  [true, [3], 6],
  [true, [6, 3], 12],
];

for (const [hasStandby, answerTicks, expected] of cases) {
  await test(`standby ${String(hasStandby)}, answers after [${answerTicks.join()}] ticks: suspect after ${expected}`, (t) => {
    const doNothing = (): void => undefined;
    let handleTimeout = doNothing;
    t.mock.method(globalThis, "setTimeout", (callback: () => void) => {
      handleTimeout = callback;
    });
    t.mock.method(performance, "now", () => 1000);
    const monitor = new LivenessMonitor({
      sendPing: doNothing,
      hasReadyStandby: () => hasStandby,
      handleSuspectChange: doNothing,
      close: doNothing,
    });
    function runTicks(tickCount: number): void {
      for (let index = 0; index < tickCount; index++) handleTimeout();
    }
    for (const tickCount of answerTicks) {
      monitor.recordRequest();
      runTicks(tickCount);
      monitor.recordInput();
      monitor.recordResponse(1n, true);
      runTicks(1);
    }
    monitor.recordRequest();
    runTicks(expected - 1);
    const wasSuspect = monitor.isSuspect;
    runTicks(1);
    assert.deepEqual([wasSuspect, monitor.isSuspect], [false, true]);
  });
}
