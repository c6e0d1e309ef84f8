import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { closeSync, mkdtempSync, openSync, rmSync } from "node:fs";
import { open } from "node:fs/promises";
import { tmpdir } from "node:os";
import path from "node:path";
import { test } from "node:test";
import { Client } from "../src/index.js";

await test("TLS files are read while the thread pool is full", { timeout: 20_000 }, async (context) => {
  const directory = mkdtempSync(path.join(tmpdir(), "meridian-"));
  const [fifo, missing] = [path.join(directory, "fifo"), path.join(directory, "missing.pem")];
  execFileSync("mkfifo", [fifo]);
  // Each call occupies a thread until the FIFO has a writer.
  const readers = Array.from({ length: 64 }, () => open(fifo).then((file) => file.close()));
  context.after(async () => {
    const writer = openSync(fifo, "w");
    await Promise.all(readers);
    closeSync(writer);
    rmSync(directory, { recursive: true });
  });
  const tls = { caFile: missing, certFile: missing, keyFile: missing };
  await assert.rejects(Client.connect({ endpoints: [`unix:${missing}`], tls }), /open .*missing\.pem/);
});

await test("stalledFileBlocksNoEventLoop", { timeout: 60_000 }, async (context) => {
  const directory = mkdtempSync(path.join(tmpdir(), "meridian-"));
  const fifo = path.join(directory, "ca.pem");
  execFileSync("mkfifo", [fifo]);
  // The stall starts when the client opens the file. It ends with the writer's input, or with the status 124.
  const script = `exec 3>"$0"; rm "$0"; echo; timeout 10 cat`;
  const writer = spawn("sh", ["-c", script, fifo]);
  context.after(() => {
    writer.kill();
    rmSync(directory, { recursive: true });
  });
  const exit = once(writer, "exit");
  writer.stdout.once("data", () => writer.stdin.end());
  const tls = { caFile: fifo, certFile: fifo, keyFile: fifo };
  await assert.rejects(Client.connect({ endpoints: [`unix:${fifo}.socket`], tls }), /ca\.pem/);
  assert.deepEqual(await exit, [0, null], "the event loop is blocked for the whole stall");
});
