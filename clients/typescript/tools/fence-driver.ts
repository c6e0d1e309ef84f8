/** Executes the lines of test/conformance/fence_test.go on the database at 127.0.0.1:PORT: fence-driver.js PORT. */

import { createInterface } from "node:readline";
import pg from "pg";

import { MeridianError } from "../src/errors.js";
import { advanceMark, checkToken, createTable, type Connection } from "../src/postgres-fence.js";

// An application's own parsers must not affect the fence.
pg.types.setTypeParser(pg.types.builtins.INT8, Number);

const client = new pg.Client({ host: "127.0.0.1", port: Number(process.argv[2]), user: "postgres", ssl: false });
await client.connect();
let isAutocommit = false;

/** Runs a check that is still blocked when it and the fence's next statement time out. */
async function checkWithTimeout(lock: string, token: bigint): Promise<void> {
  const connection = Object.create(client) as Connection;
  connection.query = (config) => client.query({ ...config, query_timeout: 50 } as pg.QueryConfig);
  connection.end = () => client.end();
  await checkToken(connection, lock, token);
}

async function executeLine(line: string): Promise<unknown> {
  const [operation, lock = "", token = "", shared, permits, slot] = line.split(" ");
  const getClaim = () =>
    shared
      ? { token: BigInt(token), shared: shared === "true", permits: Number(permits), slot: Number(slot) }
      : BigInt(token);
  if (operation === "autocommit") return (isAutocommit = true);
  if (operation === "create") return createTable(client);
  if (operation === "advance") return advanceMark(client, lock, token.includes("e") ? (+token as never) : getClaim());
  if (operation === "pool") return checkToken(new pg.Pool() as never, lock, BigInt(token));
  await client.query(";");
  if (!isAutocommit && client.getTransactionStatus() === "I") await client.query("BEGIN");
  if (operation === "check") return checkToken(client, lock, getClaim());
  if (operation === "timeout") return checkWithTimeout(lock, BigInt(token));
  if (operation === "pending") return Promise.all([client.query("COMMIT"), checkToken(client, lock, BigInt(token))]);
  return client.query(line);
}

for await (const line of createInterface({ input: process.stdin })) {
  try {
    await executeLine(line);
    console.log("OK");
  } catch (error) {
    console.log(error instanceof MeridianError || error instanceof pg.DatabaseError ? error.code : String(error));
  }
}
