# Fencing MySQL and logs

## Problem

Neither could reject a stale holder. The rule for shared locks and permits already existed three times: in Go, SQL and Lua. Both fences therefore load
a `fence.Marks` and call its `Raise`, and only decide what to lock and store.

## MySQL

| Question | Chosen | Rejected |
|---|---|---|
| Rows | One for the mode, which readers and permits lock shared; one for the newest token, which only a grant's first check locks; one for each slot | One row with all marks is simplest, but runs the transactions of all readers and permits one at a time |
| Locking a row | An insert that tolerates a duplicate, and then a locking read | A locking read alone saves a round trip, but on a missing row it locks a gap, which blocks other lock names |
| Starting a mode | `Advance` reads the mode from its snapshot, and takes the exclusive lock at once | Taking the shared lock first deadlocks two readers that arrive together |
| The name | A hexadecimal literal, into `VARBINARY` | A parameter costs a prepared statement, and is subject to the connection's character set |
| Where the logic runs | In Go, with 2 to 4 statements for a repeated check | A stored procedure would save round trips, but is a fourth copy of the rule |

The first version compared whole claims to decide whether to write the newest token. The stored claim has no slot, so every permit outside slot 0 wrote
that row in each transaction, and blocked new permits. The test of all pairs of claims found it.

A check inside the caller's own transaction could not survive a deadlock or an implicit commit, so [the fence owns the transaction](bugs/mysql-fence-ended-before-its-transaction.md).

## Logs

The first design was a map of marks. It accepts a stale record if the reader starts after the successor's, and drops valid ones if the log delivers
them again. So the filter also keeps the next offset, and rejects both a gap and a repetition. Kafka's transaction markers leave harmless gaps, which a reader declares.
The test uses Valkey streams. No Kafka broker was run.
