import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type Lead, type Prepare } from "../src/index.js";
import { TestServer } from "../src/testing.js";

async function waitUntil(signal: AbortSignal, isMet: () => boolean): Promise<void> {
  while (!isMet()) await sleep(10, undefined, { signal });
}

await test("a leader works until its successor is prepared", { timeout: 60_000 }, async (context) => {
  const server = await TestServer.start();
  const client = await Client.connect(server.config);
  context.after(() => client.close().finally(() => server.stop()));
  const events: string[] = [];
  const startElector = (label: string) => {
    const prepare: Prepare = async (_, preparedSignal) => {
      await sleep(300);
      events.push(`${label} is prepared`);
      return async ({ grant, signal }) => {
        events.push(`${label} leads`);
        await once(signal, "abort");
        const { code } = signal.reason as { code: string };
        events.push(`${label} stops: ${code}, valid ${grant.isValid()}, discarded ${preparedSignal.aborted}`);
      };
    };
    return client.startElector({ set: "test/books", elections: ["a"], label, preferredRegion: "test", prepare });
  };

  const first = startElector("first");
  await waitUntil(context.signal, () => events.includes("first leads"));
  const second = startElector("second");
  await assert.rejects(second.setElections(["a", "b\n"]), { code: "INVALID_ARGUMENT" });
  await assert.rejects(second.setElections("ab" as never), { code: "INVALID_ARGUMENT" });
  await assert.rejects(client.validateToken("test/books/a", 1 as never), { code: "INVALID_ARGUMENT" });
  await second.setElections(["a"]);
  await first.close();
  await waitUntil(context.signal, () => events.includes("second leads"));
  await client.close();
  await assert.rejects(second.ended, { code: "CLOSED" });
  assert.deepEqual(events.slice(2), [
    "second is prepared",
    "first stops: HANDOVER, valid true, discarded false",
    "second leads",
    "second stops: CLOSED, valid true, discarded false",
  ]);
});

await test("a term that releases its grant and fails is reported and delayed", { timeout: 60_000 }, async (context) => {
  const server = await TestServer.start();
  const client = await Client.connect(server.config);
  context.after(() => client.close().finally(() => server.stop()));
  const startTimes: number[] = [];
  const reports: string[] = [];
  const lead: Lead = async ({ grant }) => {
    startTimes.push(performance.now());
    await grant.release();
    throw new Error("missing book");
  };
  const onError = (error: unknown, election: string) => reports.push(`${election}: ${String(error)}`);

  client.startElector({ set: "test/books", elections: ["a"], label: "worker", lead, onError });
  await waitUntil(context.signal, () => startTimes.length >= 2);
  const [first = 0, second = 0] = startTimes;
  assert(second - first > 900, `the second term started after ${second - first} ms`);
  assert.equal(reports[0], "a: Error: missing book");
});
