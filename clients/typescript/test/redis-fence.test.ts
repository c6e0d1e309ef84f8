import assert from "node:assert/strict";
import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { test } from "node:test";
import { createClient } from "redis";
import type { Claim } from "../src/index.js";
import { RedisFence, type Evaluate, type RedisFenceOptions } from "../src/redis-fence.js";

/** A token that a cluster has issued. Its neighbors round to the same number. */
const TOKEN = 1799544679595577842n;
const APPEND = "return redis.call('RPUSH', KEYS[1], ARGV[1])";
const isMissing = spawnSync("valkey-server", ["--version"]).error !== undefined;
const skip = isMissing && process.env.CI !== "true" && "valkey-server is not installed";

await test("the Redis fence", { skip }, async (t) => {
  const directory = await mkdtemp("/tmp/meridian-valkey-");
  const path = `${directory}/socket`;
  const flags = ["--port", "0", "--unixsocket", path, "--save", "", "--appendonly", "yes", "--appendfsync", "always"];
  const server = spawn("valkey-server", flags, { stdio: "ignore", cwd: directory });
  await once(server, "spawn");
  const redis = createClient({ socket: { path, tls: false, reconnectStrategy: 20 } });
  t.after(async () => {
    redis.destroy();
    server.kill();
    await once(server, "exit");
    await rm(directory, { recursive: true });
  });
  await redis.on("error", () => undefined).connect(); // It retries until the server listens.
  const evaluate: Evaluate = (script, keys, args) => redis.eval(script, { keys, arguments: args });
  const fence = new RedisFence(evaluate, { readConfig: (pattern) => redis.configGet(pattern) });
  const append = (locks: string | string[], token: bigint | Claim) =>
    fence.runScript(locks, token, APPEND, { keys: ["ledger"], args: ["entry"] });

  await t.test("rejects an empty server until it is set up, also with a key prefix", async () => {
    await assert.rejects(append("a/b", TOKEN), { code: "FAILED_PRECONDITION", message: /SET meridian:fence: 1/ });
    await redis.set("meridian:fence:", "1");
    const addPrefix = (key: string) => `app:${key}`;
    const prefixed = new RedisFence((script, keys, args) => evaluate(script, keys.map(addPrefix), args), {
      readConfig: (pattern) => redis.configGet(pattern),
    });
    await assert.rejects(prefixed.advanceMark("a/b", TOKEN), /SET app:meridian:fence: 1/);
    await redis.set("app:meridian:fence:", "1");
    await prefixed.advanceMark("a/b", TOKEN);
  });

  await t.test("rejects a token that is one below the mark", async () => {
    assert.equal(await append("a/zürich", TOKEN), 1);
    await fence.advanceMark(["a/zürich", "a/other"], TOKEN + 1n);
    await assert.rejects(append("a/zürich", TOKEN), { code: "STALE_TOKEN" });
    await assert.rejects(append(["a/new", "a/other"], TOKEN), { code: "STALE_TOKEN" });
    assert.equal(await append("a/zürich", TOKEN + 1n), 2);
    assert.equal(await redis.get("meridian:fence:a/zürich"), String(TOKEN + 1n));
  });

  await t.test("fences readers and permits", async () => {
    const reader = { shared: true, permits: 0, slot: 0 };
    const permit = { shared: false, permits: 2, slot: 0 };
    await append("a/modes", { ...reader, token: TOKEN + 1n });
    await append("a/modes", { ...reader, token: TOKEN });
    await append("a/modes", { ...permit, token: TOKEN + 3n, slot: 1 });
    await append("a/modes", { ...permit, token: TOKEN + 2n });
    await assert.rejects(append("a/modes", { ...permit, token: TOKEN + 2n, slot: 1 }), { code: "STALE_TOKEN" });
    await assert.rejects(append("a/modes", { ...reader, token: TOKEN + 1n }), { code: "STALE_TOKEN" });
    await assert.rejects(append("a/modes", { token: TOKEN } as Claim), { code: "INVALID_ARGUMENT" });
  });

  await t.test("rejects invalid arguments", async () => {
    for (const token of [0n, 1n << 63n, Number(TOKEN) as unknown as bigint]) {
      await assert.rejects(append("a/b", token), { code: "INVALID_ARGUMENT" });
    }
    for (const locks of ["", [], undefined as unknown as string]) {
      await assert.rejects(append(locks, TOKEN), { code: "INVALID_ARGUMENT" });
    }
    const queued = new RedisFence(() => Promise.resolve("QUEUED"), { allowMarkLoss: true });
    await assert.rejects(queued.advanceMark("a/b", TOKEN), { code: "INVALID_ARGUMENT" });
  });

  await t.test("passes on the script's error", async () => {
    await assert.rejects(fence.runScript("a/b", TOKEN, "return redis.error_reply('NO funds')"), /NO funds/);
  });

  await t.test("rejects a server that loses marks", async () => {
    for (const [name, value] of Object.entries({ appendfsync: "everysec", appendonly: "no" })) {
      await redis.configSet(name, value);
      await assert.rejects(append("a/lost", TOKEN), { code: "FAILED_PRECONDITION", message: new RegExp(name) });
    }
    await new RedisFence(evaluate, { allowMarkLoss: true }).advanceMark("a/lost", TOKEN);
    assert.throws(() => new RedisFence(evaluate, undefined as unknown as RedisFenceOptions), /readConfig/);
  });

  await t.test("rejects a server that evicts marks", async () => {
    await redis.configSet("maxmemory-policy", "allkeys-lru");
    await assert.rejects(append("a/evicted", TOKEN), { code: "FAILED_PRECONDITION", message: /can evict marks/ });
  });
});
