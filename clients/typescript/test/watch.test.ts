import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { create } from "@bufbuild/protobuf";
import { Channel } from "../src/channel.js";
import { readClock } from "../src/clock.js";
import { Watch, WatchMonitor } from "../src/watch.js";
import { Operation, ResponseSchema } from "../src/wire.js";

await test("a prefix update that is taken late is stale", async (context) => {
  const channel = new Channel({ endpoints: [] });
  context.mock.getter(channel, "isConnected", () => true);
  const sendRequest = context.mock.method(channel, "sendRequest");
  const monitor = new WatchMonitor(channel);
  const watch = new Watch(monitor, () => ({}), {});
  context.after(() => watch.finish());
  const sendUpdate = () =>
    sendRequest.mock.calls
      .findLast((call) => call.arguments[0].operation !== Operation.PING)
      ?.arguments[1]?.(create(ResponseSchema, { prefixUpdate: {} }), readClock());

  await Promise.all([watch.waitForChange(), Promise.resolve().then(sendUpdate)]);
  assert.equal(watch.isStale, false);
  // The poll stays in flight while the application handles the stale flag.
  monitor.isLagging = true;
  await Promise.all([watch.waitForChange(), Promise.resolve().then(() => watch.handleLagChange())]);
  sendUpdate();
  await sleep(2100);
  await watch.waitForChange();
  assert.equal(watch.isStale, true);
  await Promise.all([watch.waitForChange(), Promise.resolve().then(sendUpdate)]);
  assert.equal(watch.isStale, false);
});
