import assert from "node:assert/strict";
import { test } from "node:test";
import { type AcquireOptions, type Claim, Client } from "../src/index.js";
import { TestServer } from "../src/testing.js";

async function collectEntries<Entry>(listing: AsyncIterable<Entry>): Promise<Entry[]> {
  const entries = [];
  for await (const entry of listing) entries.push(entry);
  return entries;
}

await test("shared locks and permits", async (t) => {
  const server = await TestServer.start("test");
  const client = await Client.connect(server.config);
  t.after(async () => {
    await client.close();
    await server.stop();
  });
  const session = client.createSession({ label: "audit" });

  await t.test("lists each reader once across pages", async () => {
    const options = { shared: true, waitForAvailability: true };
    const grants = await Promise.all(Array.from({ length: 2500 }, () => session.acquire("test/readers", options)));
    const holders = await collectEntries(client.listHolders("test", "readers"));
    assert.deepEqual(holders.map(({ token }) => token).sort(), grants.map(({ token }) => token).sort());
    const locks = await collectEntries(client.listLocks("test", "readers"));
    assert.deepEqual(
      locks.map(({ shared, holderCount }) => [shared, holderCount]),
      [[true, 2500]],
    );
    const sessions = await collectEntries(client.listSessions("test", "audit"));
    assert.deepEqual(
      sessions.map(({ label }) => label),
      ["audit"],
    );
  });

  await t.test("gives each permit a slot", async () => {
    await session.acquire("test/jobs", { permits: 2 });
    const { token, ...claim }: Claim = await session.tryAcquire("test/jobs", { permits: 2 });
    assert.deepEqual([claim.shared, claim.permits, claim.slot], [false, 2, 1]);
    const { slot, validityMs } = await client.validatePermit("test/jobs", token, 2);
    assert(slot === 1 && validityMs > 0);
    session.acquire("test/jobs", { permits: 2 }).catch(() => undefined); // The close ends it.
    while ((await client.get("test/jobs")).waiterCount === 0);
    const waiters = await collectEntries(client.listWaiters("test", "jobs"));
    assert.deepEqual(
      waiters.map(({ permits }) => permits),
      [2],
    );
  });

  await t.test("rejects invalid modes", async () => {
    for (const options of [{ permits: 0 }, { permits: 1.5 }, { permits: "2" }, { shared: "false" }]) {
      await assert.rejects(session.acquire("test/invalid", options as AcquireOptions), { code: "INVALID_ARGUMENT" });
    }
    await assert.rejects(session.campaign("test/invalid", "", { shared: true } as object), {
      code: "INVALID_ARGUMENT",
    });
  });
});
