import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Lead } from "../src/index.js";
import { TestServer } from "../src/testing.js";

const MIN_DELAY_MS = 450;

await test("a lock passes on early only if its work has stopped", { timeout: 60_000 }, async (context) => {
  const server = await TestServer.start();
  const client = await Client.connect(server.config);
  context.after(() => client.close().finally(() => server.stop()));

  await context.test("a close keeps an unreleased lock for the stop timeout", async () => {
    const holder = client.createSession();
    await holder.acquire("test/closed");
    const startedAt = performance.now();
    const closure = holder.close();
    const successor = await client.createSession().acquire("test/closed");
    assert(performance.now() - startedAt >= MIN_DELAY_MS);
    await Promise.all([closure, successor.release()]);
  });

  await context.test("a release ends the wait of a close", async (subtest) => {
    const holder = client.createSession();
    const grant = await holder.acquire("test/released");
    subtest.mock.timers.enable({ apis: ["setTimeout"] });
    const closure = holder.close();
    subtest.mock.timers.reset(); // The stop timeout now never elapses.
    assert((await client.get("test/released")).held);
    await assert.rejects(grant.release(), { code: "CLOSED" });
    await closure;
    assert(!(await client.get("test/released")).held);
  });

  await context.test("the sibling of a rejected promise has the stop timeout", async () => {
    const path = "test/books/a";
    let abortedAt: number | undefined;
    const readFeed = async () => {
      while ((await client.get(path)).waiterCount === 0) await sleep(10);
      throw new Error("the feed is closed");
    };
    const lead: Lead = async ({ signal }) => {
      const matching = once(signal, "abort").then(() => (abortedAt ??= performance.now()));
      await Promise.all([matching, readFeed()]);
    };
    client.startElector({ set: "test/books", elections: ["a"], label: "worker", lead, onError: () => undefined });
    while (!(await client.get(path)).held) await sleep(10);
    await client.createSession().acquire(path);
    assert(abortedAt !== undefined && performance.now() - abortedAt >= MIN_DELAY_MS);
  });
});
