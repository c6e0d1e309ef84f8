import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "../src/index.js";
import { TestServer } from "../src/testing.js";

await test("a test server grants locks in its namespaces until it stops", async () => {
  const server = await TestServer.start("orders");
  try {
    const client = await Client.connect(server.config);
    const acquisition = client.createSession().acquire("orders/a");
    assert((await acquisition.finally(() => client.close())).token > 0n);
  } finally {
    await server.stop();
  }
  await assert.rejects(Client.connect(server.config), { code: "UNAVAILABLE" });
});

await test("a test server that cannot start is reported", async () => {
  await assert.rejects(TestServer.start("INVALID"), /has not started/);
});
