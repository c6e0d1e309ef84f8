import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/index.js";
import { TestServer } from "../src/testing.js";

await test("contention ranks locks by their queues", async (t) => {
  const server = await TestServer.start("test");
  const client = await Client.connect(server.config);
  t.after(() => client.close().finally(() => server.stop()));
  const session = client.createSession();
  for (const [name, waiterCount] of Object.entries({ a: 1, b: 3, c: 2 })) {
    await session.acquire(`test/${name}`);
    for (let index = 0; index < waiterCount; index++) session.acquire(`test/${name}`).catch(() => undefined);
  }
  await assert.rejects(session.tryAcquire("test/c"), { code: "LOCKED" }); // It follows the waiters.

  const report = await client.measureContention("test", 200);
  assert.deepEqual(
    report.locks.map(({ name, waiterCount }) => `${name} ${waiterCount}`),
    ["b 3", "c 2", "a 1"],
  );
  assert(report.intervalUs >= 100_000n);
  await assert.rejects(client.measureContention("test", 0), { code: "INVALID_ARGUMENT" });
  await assert.rejects(client.measureContention("missing", 1), { code: "NOT_FOUND" });
  const signal = AbortSignal.timeout(100);
  await assert.rejects(client.measureContention("test", 60_000, { signal }), { name: "TimeoutError" });
});
