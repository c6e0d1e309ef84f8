import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { AddressResolver } from "../src/addresses.js";

await test("a lookup that exceeds the refresh timeout updates the next list", async () => {
  let ip = "127.0.0.1";
  let lookup = Promise.resolve([ip]);
  const resolver = new AddressResolver({
    endpoints: ["gateways.test:7401"],
    lookupHost: () => (lookup = sleep(300, [ip])),
  });
  await resolver.listAddresses();
  ip = "127.0.0.2";
  await resolver.listAddresses();
  await lookup;
  assert.equal((await resolver.listAddresses()).addresses[0]?.description, `gateways.test:7401 (${ip})`);
});
