// The expected failures of docs/known-issues.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import path from "node:path";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "../src/index.js";

await test("stalledFileBlocksNoEventLoop", { timeout: 60_000 }, async (context) => {
  const stallMs = 500;
  const directory = mkdtempSync(path.join(tmpdir(), "meridian-"));
  const fifo = path.join(directory, "ca.pem");
  execFileSync("mkfifo", [fifo]);
  // The stall starts when the client opens the file.
  const writer = spawn("sh", ["-c", `exec 3>"$0"; rm "$0"; sleep ${String(stallMs / 1000)}`, fifo]);
  let [tickedAt, longestGapMs] = [performance.now(), 0];
  const ticker = setInterval(() => {
    [tickedAt, longestGapMs] = [performance.now(), Math.max(longestGapMs, performance.now() - tickedAt)];
  }, 1);
  context.after(() => {
    clearInterval(ticker);
    writer.kill();
    rmSync(directory, { recursive: true });
  });
  const tls = { caFile: fifo, certFile: fifo, keyFile: fifo };
  await assert.rejects(Client.connect({ endpoints: [`unix:${fifo}.socket`], tls }), /ca\.pem/);
  await sleep(10);
  assert.throws(
    () => {
      assert.ok(longestGapMs < stallMs * 0.9, "the event loop is blocked for the whole stall");
    },
    /blocked for the whole stall/,
    "unexpected pass: make this an ordinary test, and delete its page in docs/known-issues",
  );
});
