import assert from "node:assert/strict";
import { test } from "node:test";
import { Call, UNAVAILABLE_TIMEOUT_MS } from "../src/call.js";
import { Channel } from "../src/channel.js";

await test("a disconnect shortens the timeout of an unanswered call, and gives a parked one none", (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  for (const isParked of [false, true]) {
    const channel = new Channel({ endpoints: [] });
    const isConnected = context.mock.getter(channel, "isConnected", () => true);
    const handleUnavailable = context.mock.fn();
    const call = new Call(channel, { buildRequest: () => ({}), handleResponse: context.mock.fn(), handleUnavailable });
    call.transmit();
    if (isParked) call.park();
    isConnected.mock.restore();
    call.handleDisconnect();
    context.mock.timers.tick(UNAVAILABLE_TIMEOUT_MS);
    assert.equal(handleUnavailable.mock.callCount(), isParked ? 0 : 1);
    call.finish();
  }
});
