// Times acquire and release in a closed loop, on the cluster that the MERIDIAN_ variables name.
// Each worker has its own lock, or with --one-lock all use one. A wrong answer fails the run.

import assert from "node:assert/strict";
import { setImmediate } from "node:timers/promises";
import { parseArgs } from "node:util";
import { Client, type Grant } from "../src/index.js";

const WARMUP_MS = 1000;

const { values } = parseArgs({
  options: {
    namespace: { type: "string", default: "us-east" },
    concurrency: { type: "string", default: "1" },
    seconds: { type: "string", default: "2" },
    "one-lock": { type: "boolean", default: false },
    mode: { type: "string", default: "exclusive" },
    large: { type: "boolean", default: false },
  },
});
const concurrency = Number(values.concurrency);
const seconds = Number(values.seconds);
assert(concurrency >= 1 && seconds > 0, `--concurrency (${concurrency}) and --seconds (${seconds}) must be positive`);
const namePadding = "x".repeat(values.large ? 400 : 0);
const value = new Uint8Array(values.large ? 4096 : 0);

const options = { exclusive: undefined, shared: { shared: true }, permit: { permits: concurrency } }[values.mode];
assert(options ?? values.mode === "exclusive", `--mode (${values.mode}) must be exclusive, shared or permit`);

const client = await Client.connect();
const session = client.createSession({ label: "benchmark" });
const measurementStart = performance.now() + WARMUP_MS;
const cycleTimesMs: number[] = [];
const lastTokens = new Map<string, bigint>();
const heldPaths = new Set<string>();

async function checkGrant(path: string, grant: Grant): Promise<void> {
  const lastToken = lastTokens.get(path) ?? 0n;
  assert(grant.token > lastToken, `token (${grant.token}) of ${path} must exceed the previous token (${lastToken})`);
  assert(!heldPaths.has(path), `token ${grant.token} of ${path} was granted while the lock had a holder`);
  lastTokens.set(path, grant.token);
  heldPaths.add(path);
  // Yielding lets a second holder run while this one has the lock.
  if (values["one-lock"]) await setImmediate();
  assert(grant.isValid(), `grant ${grant.token} of ${path} ended before its release`);
  heldPaths.delete(path);
}

async function runWorker(index: number): Promise<void> {
  const path = `${values.namespace}/benchmark/${process.pid}/${namePadding}${values["one-lock"] ? 0 : index}`;
  for (let start = performance.now(); start < measurementStart + seconds * 1000; start = performance.now()) {
    const grant = await (options ? session.acquire(path, options) : session.campaign(path, value));
    // Only one worker's readers, and only one slot's permits, follow each other.
    await checkGrant(options ? `${path}#${grant.shared ? index : grant.slot}` : path, grant);
    await grant.release();
    if (start >= measurementStart) cycleTimesMs.push(performance.now() - start);
  }
}

await Promise.all(Array.from({ length: concurrency }, (_, index) => runWorker(index)));
await client.close();

cycleTimesMs.sort((first, second) => first - second);
const formatQuantile = (quantile: number) =>
  cycleTimesMs[Math.floor(quantile * cycleTimesMs.length)]?.toFixed(2) ?? "-";
console.log(
  `${Math.round((2 * cycleTimesMs.length) / seconds)} operations/s; acquire + release: p50 ${formatQuantile(0.5)} ms, p99 ${formatQuantile(0.99)} ms`,
);
