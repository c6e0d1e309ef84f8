import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Client, type ElectorOptions, type Term } from "../src/index.js";
import { TestServer } from "../src/testing.js";

const server = await TestServer.start();
const observer = await Client.connect(server.config);

async function connectClient(context: TestContext): Promise<Client> {
  const client = await Client.connect(server.config);
  context.after(() => client.close());
  return client;
}

/** Returns an elector and its first term, whose work never stops. */
async function startHangingTerm(client: Client, options: Pick<ElectorOptions, "set" | "ttlMs">) {
  let resolveTerm!: (term: Term) => void;
  const term = new Promise<Term>((resolve) => (resolveTerm = resolve));
  const lead = (started: Term) => new Promise<void>(() => resolveTerm(started));
  const elector = client.startElector({ ...options, elections: ["a"], label: "worker", shutdownTimeoutMs: 100, lead });
  elector.ended.catch(() => undefined);
  return { elector, term: await term };
}

await test("client", { timeout: 120_000 }, async (suite) => {
  await suite.test("signals read the clock while the event loop is blocked", async (context) => {
    const client = await connectClient(context);
    const { term } = await startHangingTerm(client, { set: "test/blocked", ttlMs: 2000 });
    const { signal } = await client.createSession({ ttlMs: 2000 }).acquire("test/blocked");
    Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2000);
    assert.equal(term.signal.aborted, true);
    assert.throws(() => signal.throwIfAborted(), { code: "LOCK_LOST" });
  });

  await suite.test("a close inside an abort listener frees the lock", async (context) => {
    const client = await connectClient(context);
    const grant = await client.createSession().acquire("test/reentrant");
    grant.signal.addEventListener("abort", () => void client.close());
    await client.close();
    assert.equal((await observer.get("test/reentrant")).held, false);
  });

  await suite.test("a release with an invalid successor frees the lock", async (context) => {
    const grant = await (await connectClient(context)).createSession().acquire("test/successor");
    await assert.rejects(grant.release({ successor: "line\n" }), { code: "INVALID_ARGUMENT" });
    assert.equal((await observer.get("test/successor")).held, false);
  });

  await suite.test("a term cannot extend its session after the shutdown timeout", async (context) => {
    const { elector, term } = await startHangingTerm(await connectClient(context), { set: "test/abandoned" });
    await assert.rejects(elector.close(), { code: "SHUTDOWN_TIMEOUT" });
    await assert.rejects(term.grant.proclaim("late"), { code: "LOCK_LOST" });
    assert.equal((await observer.get("test/abandoned/a")).token, term.grant.token);
  });
}).finally(() => observer.close().finally(() => server.stop()));
