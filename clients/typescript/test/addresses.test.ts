import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { AddressResolver, formatAddress } from "../src/addresses.js";

await test("a lookup that exceeds the refresh timeout updates the next list", async () => {
  let ip = "";
  const resolver = new AddressResolver({
    endpoints: ["gateways.test:7401"],
    lookupHost: () => sleep(300, [ip]),
  });
  for (ip of ["127.0.0.1", "127.0.0.2"]) {
    await resolver.refreshAddresses();
    await Promise.all(resolver.listAddresses().lookups);
    assert.deepEqual(resolver.listAddresses().addresses.map(formatAddress), [`${ip}:7401`]);
  }
});
