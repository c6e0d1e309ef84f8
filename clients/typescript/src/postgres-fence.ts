/** Fences PostgreSQL transactions on node-postgres, with the table meridian.meridian_fence of the other languages. */

import { parseClaim, type Claim } from "./claim.js";
import { MeridianError } from "./errors.js";
import { RAISE_MARK, RAISE_MODE_MARKS, SCHEMA } from "./postgres-fence-sql.js";

export { SCHEMA, type Claim };

/** The SQLSTATEs of a missing table, schema and function. */
const UNDEFINED_OBJECTS: unknown[] = ["42P01", "3F000", "42883"];
const REQUIRE_REPLICATION = "SET LOCAL synchronous_commit = remote_apply; SET LOCAL client_min_messages = warning";
// After a rollback, the caller's next statement would run without a fence. So this leaves an aborted transaction,
// without a savepoint from which it could continue.
const ABORT_TRANSACTION = "ROLLBACK AND CHAIN; DO $$ BEGIN RAISE 'the fencing check has failed'; END $$";
// Many applications parse bigint columns as numbers, which round a token.
const TEXT_PARSERS = { getTypeParser: () => (text: string) => text };

type NoticeListener = (notice: { message?: string }) => void;

/** The methods that the fence uses of a Client or PoolClient of the package pg. A Pool has no transaction. */
export interface Connection {
  query(config: {
    text: string;
    values?: string[];
    rowMode?: "array";
    types?: typeof TEXT_PARSERS;
  }): Promise<{ rows: unknown[] }>;
  getTransactionStatus(): string | null;
  on(event: "notice", listener: NoticeListener): unknown;
  off(event: "notice", listener: NoticeListener): unknown;
  end?(): Promise<void>;
}

/**
 * Fences the connection's transaction. Await it first in the transaction; inside a savepoint it fails.
 *
 * It waits for other fenced transactions on lock, raises the mark to token, and blocks other holders until the
 * transaction ends. If token is below the mark, it rejects with STALE_TOKEN. After any error the transaction can only
 * be rolled back.
 *
 * token is a grant or a Claim of any mode, or the token of an exclusive grant. Once advanceMark has committed a shared
 * grant or a permit, its transactions wait for and block only those of conflicting grants.
 */
export async function checkToken(connection: Connection, lock: string, token: bigint | Claim): Promise<void> {
  checkConnection(connection);
  try {
    const claim = parseArguments(lock, token);
    if (connection.getTransactionStatus() !== "T") await waitForStatus(connection);
    requireTransaction(connection);
    await raiseMark(connection, lock, claim);
    requireTransaction(connection); // A COMMIT may have been pending.
  } catch (error) {
    await runCleanup(connection, ABORT_TRANSACTION);
    throw error;
  }
}

/**
 * Commits checkToken in a transaction of its own, and waits until the synchronous standbys have applied it.
 *
 * Afterwards no fenced transaction of an earlier conflicting grant can commit. A new holder calls it before any read
 * that is not part of a fenced transaction that commits. After an error other than STALE_TOKEN, call it again.
 */
export async function advanceMark(connection: Connection, lock: string, token: bigint | Claim): Promise<void> {
  const claim = parseArguments(lock, token);
  await runTransaction(connection, async () => {
    await raiseMark(connection, lock, claim);
    // If the wait for replication is canceled, PostgreSQL reports a successful commit with a warning.
    const warnings: unknown[] = [];
    const recordWarning: NoticeListener = (notice) => warnings.push(notice.message);
    connection.on("notice", recordWarning);
    try {
      await connection.query({ text: `${REQUIRE_REPLICATION}; COMMIT` });
    } finally {
      connection.off("notice", recordWarning);
    }
    if (warnings.length > 0) {
      throw new MeridianError("UNAVAILABLE", `the commit may not be replicated: ${warnings.join("; ")}`);
    }
  });
}

/**
 * Creates the table meridian.meridian_fence and its schema, unless they exist. Concurrent calls are safe.
 *
 * It fails if either belongs to a role other than the caller, the database's owner or a superuser. It also fails while
 * the marks of version 0.6.0 or older may be in another schema; the error has the statement that moves them.
 */
export async function createTable(connection: Connection): Promise<void> {
  await runTransaction(connection, () => connection.query({ text: `${SCHEMA}; COMMIT` }));
}

async function runTransaction(connection: Connection, runAndCommit: () => Promise<unknown>): Promise<void> {
  checkConnection(connection);
  await waitForStatus(connection);
  checkArgument(
    connection.getTransactionStatus() === "I",
    "connection must not be in a transaction, because the call commits its own",
  );
  try {
    await connection.query({ text: "BEGIN ISOLATION LEVEL READ COMMITTED" });
    await runAndCommit();
  } catch (error) {
    await runCleanup(connection, "ROLLBACK");
    throw error;
  }
}

async function raiseMark(connection: Connection, lock: string, { token, shared, permits, slot }: Claim): Promise<void> {
  const [text, values] =
    shared || permits > 0 ? [RAISE_MODE_MARKS, [lock, token, permits, slot]] : [RAISE_MARK, [lock, token]];
  const { rows } = await connection
    .query({ text, values: values.map(String), rowMode: "array", types: TEXT_PARSERS })
    .catch((error: unknown) => {
      if (!UNDEFINED_OBJECTS.includes(getSqlState(error))) throw error;
      throw new MeridianError(
        "FAILED_PRECONDITION",
        "table meridian.meridian_fence is missing or outdated; call createTable as its owner, " +
          "who needs the privilege CREATE on schema meridian",
      );
    });
  const [mark, isInSavepoint, rejection] = rows[0] as [string, string, string | null];
  checkArgument(
    isInSavepoint === "f",
    "connection must not be inside a savepoint, whose rollback would undo the check",
  );
  if (rejection !== null) throw new MeridianError("FAILED_PRECONDITION", rejection);
  if (token < BigInt(mark)) {
    const detail = `token ${String(token)} for lock ${JSON.stringify(lock)} is below the high-water mark ${mark}`;
    throw new MeridianError("STALE_TOKEN", detail);
  }
}

/** The transaction status lags behind a failed or pending statement. An empty one is valid in every status. */
async function waitForStatus(connection: Connection): Promise<void> {
  await connection.query({ text: ";" });
}

/** After its query_timeout, pg drops an unsent statement. Only closing the connection then ends the transaction. */
async function runCleanup(connection: Connection, text: string): Promise<void> {
  try {
    await connection.query({ text });
  } catch (error) {
    if (getSqlState(error) === undefined) await connection.end?.();
  }
}

function getSqlState(error: unknown): unknown {
  return error instanceof Error && "severity" in error && "code" in error ? error.code : undefined;
}

function checkConnection(connection: Connection): void {
  checkArgument(
    typeof connection.getTransactionStatus === "function",
    "connection must be a Client of pg 8.23 or later, such as the result of pool.connect(), and not a Pool",
  );
}

function requireTransaction(connection: Connection): void {
  checkArgument(connection.getTransactionStatus() !== "I", "connection must be in a transaction; run BEGIN first");
}

function parseArguments(lock: unknown, token: bigint | Claim): Claim {
  checkArgument(typeof lock === "string" && lock !== "", `lock (${String(lock)}) must be a non-empty string`);
  return parseClaim(token);
}

function checkArgument(isValid: boolean, detail: string): void {
  if (!isValid) throw new MeridianError("INVALID_ARGUMENT", detail);
}
