// These cases need control of the clocks, which the conformance scenarios do not have.

import assert from "node:assert/strict";
import os from "node:os";
import { test, type TestContext } from "node:test";
import { create } from "@bufbuild/protobuf";
import { Attachment } from "../src/attachment.js";
import { Channel } from "../src/channel.js";
import { readClock } from "../src/clock.js";
import { runCleanup } from "../src/cleanup.js";
import { MeridianError } from "../src/errors.js";
import { Grant } from "../src/grant.js";
import { ResponseSchema } from "../src/wire.js";

const TTL_MS = 600_000;
const LINUX_ONLY = { skip: process.platform !== "linux" };

/** Answers every request with a full TTL. */
class FakeChannel extends Channel {
  override get isConnected(): boolean {
    return true;
  }

  override sendRequest(...[, handler]: Parameters<Channel["sendRequest"]>): bigint {
    handler?.(create(ResponseSchema, { incarnation: 1n, validityMs: TTL_MS }), readClock());
    return this.allocateId();
  }
}

async function createGrant(context: TestContext): Promise<{ attachment: Attachment; grant: Grant }> {
  const callbacks = { onRenewalDue: context.mock.fn(), onEnd: context.mock.fn() };
  const attachment = new Attachment(new FakeChannel({ endpoints: [] }), {
    namespace: "orders",
    ttlMs: TTL_MS,
    label: "",
    ...callbacks,
  });
  context.after(() => attachment.end(new MeridianError("CLOSED", "")));
  await runCleanup(attachment, {}); // Any command confirms the attachment.
  return { attachment, grant: new Grant(attachment, { namespace: "orders", name: "matcher" }, 1n) };
}

/** Advances the uptime and the wall clock past the deadline. Timers and performance.now() do not advance. */
function simulateSuspend(context: TestContext): void {
  const [uptimeMs, wallTime] = [readClock() + TTL_MS, Date.now() + TTL_MS];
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
  const { attachment, grant } = await createGrant(context);
  const sentAt = readClock() + TTL_MS / 2;
  simulateSuspend(context);
  attachment.handleRenewal(1n, sentAt, TTL_MS);
  assert(!grant.isValid());
});

await test("an event that is read after the deadline grants nothing", LINUX_ONLY, async (context) => {
  const { attachment } = await createGrant(context);
  attachment.waiters.set(7n, { transmit: context.mock.fn(), acceptGrant: () => assert.fail("the grant is late") });
  simulateSuspend(context);
  attachment.handleGrantEvent(create(ResponseSchema, { incarnation: 1n, acquireId: 7n, token: 2n }));
});

await test("a step of the wall clock does not end a grant", async (context) => {
  const { grant } = await createGrant(context);
  const wallTime = Date.now() + 2 * TTL_MS;
  context.mock.method(Date, "now", () => wallTime);
  assert(grant.isValid());
});
