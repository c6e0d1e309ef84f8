// These cases need control of the clocks or of the responses, which the conformance scenarios do not have.

import assert from "node:assert/strict";
import os from "node:os";
import { test, type TestContext } from "node:test";
import { create } from "@bufbuild/protobuf";
import { NamespaceSession } from "../src/namespace-session.js";
import { Channel } from "../src/channel.js";
import { readClock } from "../src/clock.js";
import { runCleanup } from "../src/cleanup.js";
import { MeridianError } from "../src/errors.js";
import { Grant } from "../src/grant.js";
import { Renewer } from "../src/renewer.js";
import { Session } from "../src/session.js";
import { ResponseSchema, Status } from "../src/wire.js";

const TTL_MS = 600_000;
const INCARNATION = 5n;
const LINUX_ONLY = { skip: process.platform !== "linux" };

/** Answers every request that does not wait, with a full TTL. */
class FakeChannel extends Channel {
  override get isConnected(): boolean {
    return true;
  }

  override sendRequest(...[request, handler]: Parameters<Channel["sendRequest"]>): bigint {
    const response = create(ResponseSchema, { incarnation: INCARNATION, validityMs: TTL_MS });
    if (!request.wait) handler?.(response, readClock());
    return this.allocateId();
  }
}

async function createGrant(context: TestContext): Promise<{ namespaceSession: NamespaceSession; grant: Grant }> {
  const callbacks = { onRenewalDue: context.mock.fn(), onEnd: context.mock.fn() };
  const namespaceSession = new NamespaceSession(new FakeChannel({ endpoints: [] }), {
    namespace: "orders",
    ttlMs: TTL_MS,
    label: "",
    ...callbacks,
  });
  context.after(() => namespaceSession.end(new MeridianError("CLOSED", "")));
  await runCleanup(namespaceSession, {}); // Any command confirms the namespace session.
  return { namespaceSession, grant: new Grant(namespaceSession, { namespace: "orders", name: "matcher" }, 1n) };
}

function createSession(channel: Channel): Session {
  const closed = new AbortController().signal;
  return new Session({ channel, renewer: new Renewer(channel), activeSessions: new Set(), closed }, { ttlMs: TTL_MS });
}

/** Advances the uptime and the wall clock by durationMs. Timers and performance.now() do not advance. */
function simulateSuspend(context: TestContext, durationMs = TTL_MS): void {
  const [uptimeMs, wallTime] = [readClock() + durationMs, Date.now() + durationMs];
  context.mock.method(os, "uptime", () => uptimeMs / 1000);
  context.mock.method(Date, "now", () => wallTime);
}

await test("a suspend ends a grant before any timer runs", LINUX_ONLY, async (context) => {
  const { grant } = await createGrant(context);
  const { signal } = grant;
  assert(grant.isValid());
  simulateSuspend(context);
  assert(!grant.isValid());
  assert.throws(() => signal.throwIfAborted(), { code: "LOCK_LOST" });
});

await test("a renewal that is read after the deadline revives nothing", LINUX_ONLY, async (context) => {
  const { namespaceSession, grant } = await createGrant(context);
  const sentAt = readClock() + TTL_MS / 2;
  simulateSuspend(context);
  namespaceSession.handleRenewal(1n, sentAt, TTL_MS);
  assert(!grant.isValid());
});

await test("an event that is read after the deadline grants nothing", LINUX_ONLY, async (context) => {
  const { namespaceSession } = await createGrant(context);
  namespaceSession.waiters.set(7n, {
    transmit: context.mock.fn(),
    isUnanswered: () => false,
    acceptGrant: () => assert.fail("the grant is late"),
  });
  simulateSuspend(context);
  namespaceSession.handleWaiterEvent(create(ResponseSchema, { incarnation: INCARNATION, acquireId: 7n, token: 2n }));
});

await test("a rejected command does not keep an idle namespace session", LINUX_ONLY, async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const [channel, onEnd] = [new FakeChannel({ endpoints: [] }), context.mock.fn()];
  const options = { namespace: "orders", ttlMs: TTL_MS, label: "", onRenewalDue: context.mock.fn(), onEnd };
  const namespaceSession = new NamespaceSession(channel, options);
  await runCleanup(namespaceSession, {});
  simulateSuspend(context, TTL_MS / 2);
  context.mock.method(channel, "sendRequest", (...[, handler]: Parameters<Channel["sendRequest"]>) => {
    handler?.(create(ResponseSchema, { status: Status.PERMISSION_DENIED }), readClock());
    return channel.allocateId();
  });
  const handlers = {
    buildRequest: () => ({}),
    handleResponse: context.mock.fn(),
    handleUnavailable: context.mock.fn(),
  };
  namespaceSession.createCall(handlers).transmit();
  context.mock.timers.tick(1000);
  assert.equal(onEnd.mock.callCount(), 1);
});

await test("a step of the wall clock does not end a grant", async (context) => {
  const { grant } = await createGrant(context);
  const wallTime = Date.now() + 2 * TTL_MS;
  context.mock.method(Date, "now", () => wallTime);
  assert(grant.isValid());
});

await test("an event of an earlier incarnation is ignored, and one of a later incarnation ends the grant", async (context) => {
  const { namespaceSession, grant } = await createGrant(context);
  namespaceSession.waiters.set(7n, {
    transmit: context.mock.fn(),
    isUnanswered: () => false,
    acceptGrant: () => assert.fail("the grant is stale"),
  });
  namespaceSession.handleWaiterEvent(create(ResponseSchema, { incarnation: INCARNATION - 1n, acquireId: 7n }));
  assert(grant.isValid());
  namespaceSession.handleWaiterEvent(create(ResponseSchema, { incarnation: INCARNATION + 1n, acquireId: 7n }));
  assert(!grant.isValid());
});

await test("closing the session from an abort listener fails its waiting acquisitions", LINUX_ONLY, async (context) => {
  const session = createSession(new FakeChannel({ endpoints: [] }));
  const grant = await session.tryAcquire("orders/matcher");
  const acquisition = session.acquire("orders/other", { signal: AbortSignal.timeout(10_000) });
  grant.signal.addEventListener("abort", () => void session.close());
  simulateSuspend(context);
  await assert.rejects(acquisition, { code: "CLOSED" });
});

await test("RESOURCE_EXHAUSTED needs no CANCEL, and is repeated without a request", async (context) => {
  const channel = new FakeChannel({ endpoints: [] });
  const session = createSession(channel);
  context.after(() => session.close());
  const { mock } = context.mock.method(channel, "sendRequest");
  mock.mockImplementationOnce((_, handler) => {
    handler?.(create(ResponseSchema, { status: Status.RESOURCE_EXHAUSTED, retryAfterMs: TTL_MS }), readClock());
    return channel.allocateId();
  });
  await assert.rejects(session.tryAcquire("orders/first"), { code: "RESOURCE_EXHAUSTED" });
  await assert.rejects(session.tryAcquire("orders/second"), { code: "RESOURCE_EXHAUSTED" });
  assert.equal(mock.callCount(), 1);
});

await test("an acquisition rejects if its own deadline check aborts its signal", LINUX_ONLY, async (context) => {
  const channel = new FakeChannel({ endpoints: [] });
  const session = createSession(channel);
  context.after(() => session.close());
  const outer = await session.tryAcquire("orders/outer");
  const signal = AbortSignal.any([outer.signal]);
  simulateSuspend(context);
  const { mock } = context.mock.method(channel, "sendRequest");
  await assert.rejects(session.tryAcquire("orders/inner", { signal }), { code: "LOCK_LOST" });
  assert(!mock.calls.some((call) => call.arguments[0].name === "inner"));
});
