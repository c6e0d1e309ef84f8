import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { Client, EndCause, GapCause, type HistoryOptions, type HistoryRecord } from "../src/index.js";
import { TestServer } from "../src/testing.js";

await test("lists and follows a history", async (t) => {
  const server = await TestServer.start("test");
  const client = await Client.connect(server.config);
  t.after(async () => {
    await client.close();
    await server.stop();
  });
  async function listRecords(path: string, options?: HistoryOptions): Promise<HistoryRecord[]> {
    const records = [];
    for await (const record of client.listHistory(path, options)) records.push(record);
    return records;
  }
  await assert.rejects(listRecords("test/a"), { code: "FAILED_PRECONDITION" });
  const flags = ["--endpoints", server.config.endpoints.join()];
  execFileSync(process.env.MERIDIAN_BINARY ?? "meridian", ["namespace", "set-history", "test", "1h", ...flags]);

  const session = client.createSession({ label: "audit" });
  const options = { shared: true, waitForAvailability: true };
  await Promise.all(Array.from({ length: 1500 }, () => session.acquire("test/readers", options)));
  const grant = await session.acquire("test/a");
  const [gap, held] = await listRecords("test/a");
  assert.deepEqual([gap?.token, gap?.gapCause], [0n, GapCause.NOT_ENABLED]);
  assert.deepEqual([held?.token, held?.label, held?.endedAtUs], [grant.token, "audit", 0n]);
  assert.equal((await listRecords("test/", { prefix: true })).length, 1502);
  assert.equal((await listRecords("test/a", { until: new Date(0) })).length, 1);
  await assert.rejects(listRecords("test/a", { since: new Date(NaN) }), { code: "INVALID_ARGUMENT" });

  const { cursor } = (await client.followHistory("test/a").next()).value;
  await grant.release();
  const { records } = (await client.followHistory("test/a", cursor).next()).value;
  assert.deepEqual(
    records.map(({ token, endCause }) => [token, endCause]),
    [[grant.token, EndCause.RELEASED]],
  );
});
