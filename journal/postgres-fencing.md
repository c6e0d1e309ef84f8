# Fencing in PostgreSQL

## Problem

The token check must be atomic with the caller's writes at every isolation level, also when two holders use a lock for
the first time. A successor must also see everything that its predecessor committed.

## Options

Only the last was built. The others were rejected by reasoning, and none was timed.

| Option | Assessment |
|---|---|
| `SELECT` the mark, compare, `UPDATE` | Two holders can both pass under READ COMMITTED |
| `SELECT ... FOR UPDATE` | Locks nothing while the row does not exist |
| Write only a higher token, and take a shared lock for an equal one | One holder's transactions could run in parallel. But under REPEATABLE READ, a successor that waited for such a transaction continues on a snapshot without its writes |
| Upsert with `WHERE mark.token <= $2` | Correct, but returns no mark for the error message |
| **Upsert of `GREATEST(mark.token, $2)`, with `RETURNING`** | One statement. It always writes the row, so that successor gets a serialization failure |

The cost is that fenced transactions on one lock run one at a time, and that a holder paused inside a transaction
blocks its successor until the database times it out.

`Check` rolls the caller's transaction back on any error. Otherwise one ignored error would commit a stale write.

The tests force both interleavings (a successor behind an open write, and a stale holder behind a first insert) at three
isolation levels on PostgreSQL 15, by polling `pg_blocking_pids`. They passed on the first run.

## One table per database

`CREATE TABLE IF NOT EXISTS` looks only at the first schema of `search_path`. A role with its own schema got an empty second table,
which accepted a stale token.

| Option | Result |
|---|---|
| Always use `public.meridian_fence` | One round trip, but every correct deployment with another schema would need a migration, and since PostgreSQL 15 few roles can create tables there |
| Fix only `CreateTable` | Leaves existing second tables, and temporary ones, in effect |
| Find the table in the catalog on every `Check`, and fail if there are several | Used up to 0.6.0. It adds a round trip. This entry claimed that another role could only stop fenced writes. That was wrong: the role could also let a stale write through, so [a fixed name replaced the lookup](postgres-fence-fixed-table.md) |

A canceled replication wait is a successful `COMMIT` with a warning. pgx delivers warnings only to a handler that is fixed at connection
time, so `Advance` reads the protocol messages of its commit itself. `client_min_messages = error` would hide the warning, so it sets that too.
