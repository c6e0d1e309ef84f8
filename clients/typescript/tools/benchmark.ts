// Times acquire and release in a closed loop, on the cluster that the MERIDIAN_ variables name.

import assert from "node:assert/strict";
import { parseArgs } from "node:util";
import { Client } from "../src/index.js";

const WARMUP_MS = 1000;

const { values } = parseArgs({
  options: {
    namespace: { type: "string", default: "us-east" },
    concurrency: { type: "string", default: "1" },
    seconds: { type: "string", default: "3" },
  },
});
const concurrency = Number(values.concurrency);
const seconds = Number(values.seconds);
assert(concurrency >= 1 && seconds > 0, `--concurrency (${concurrency}) and --seconds (${seconds}) must be positive`);

const client = await Client.connect();
const session = client.createSession({ label: "benchmark" });
const measurementStart = performance.now() + WARMUP_MS;
const cycleTimesMs: number[] = [];

async function runWorker(path: string): Promise<void> {
  let previousToken = 0n;
  for (let start = performance.now(); start < measurementStart + seconds * 1000; start = performance.now()) {
    const grant = await session.tryAcquire(path);
    assert(grant.token > previousToken, "tokens must increase");
    previousToken = grant.token;
    await grant.release();
    if (start >= measurementStart) cycleTimesMs.push(performance.now() - start);
  }
}

await Promise.all(
  Array.from({ length: concurrency }, (_, index) => runWorker(`${values.namespace}/benchmark/${process.pid}/${index}`)),
);
await client.close();

cycleTimesMs.sort((first, second) => first - second);
const formatQuantile = (quantile: number) =>
  cycleTimesMs[Math.floor(quantile * cycleTimesMs.length)]?.toFixed(2) ?? "-";
console.log(
  `${Math.round((2 * cycleTimesMs.length) / seconds)} operations/s; acquire + release: p50 ${formatQuantile(0.5)} ms, p99 ${formatQuantile(0.99)} ms`,
);
