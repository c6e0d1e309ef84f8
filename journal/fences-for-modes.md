# Fences for shared locks and permits

## Problem

One mark per lock rejects the older of two valid readers. The fence must never reject a valid holder, must reject a stale one once a
conflicting successor has acted, and must do both beside holders of 0.6.0, whose statement raises one `token` column and knows nothing else.

## The rule

| Option | Assessment |
|---|---|
| Two marks: the newest writer, and the newest of any mode | Right for readers and writers. It says nothing about a reader after a permit |
| A mark per slot, and a permit raises the marks of the slots beyond its limit | A stale holder of slot 0 of 2 still passes after slot 1 of 3 has acted, although the service drained the lock between them |
| **The newest token with its mode, the newest token of any other mode (the floor), and a mark per slot** | Chosen. Each number of permits is a mode of its own |

The service never lets two modes overlap, so a higher token of another mode proves that a grant has ended. The chosen state therefore implements the strictest
possible rule: reject a claim exactly if a conflicting one with a higher token was accepted. For readers and writers it equals the two marks. The floor
stands for the marks of all slots, so a change of limit writes no 10,000 marks.

The mode is stored together with the token for which it was recorded. A statement of 0.6.0 raises the token alone, and thereby ends the mode without knowing it.
For the same reason, a reader's bare token is safe: it can only raise the floor.

`internal/testutil/fencetest` compares each implementation with the rule's definition, on random histories in which the mode and the limit change. Those missed one mutation, in which
an older reader lowers the newest token, so it also runs every order of every three grants.

## PostgreSQL: who waits for whom

A writer must wait for the open transactions of readers, and each new reader must raise the lock's row, or else a stale writer of 0.6.0 would pass.
These options were reasoned through, and only the last was built.

| Option | Assessment |
|---|---|
| Readers update the lock's row in each transaction | They run one at a time |
| Readers hold that row `FOR SHARE` | No migration. But a new reader's `Advance` waits for every open read, and overlapping reads starve it, because a share lock skips the row's queue |
| Readers hold it `FOR KEY SHARE`, and writers `FOR UPDATE` | A writer of 0.6.0 takes only `FOR NO KEY UPDATE`, so it would overlap a stale reader |
| The service names the first token of each run of readers, and readers raise the row only to that | No migration and no wait, but a new field in every grant and in the stored format |
| **Readers and slots lock rows of their own, and a trigger updates those when the mode ends** | Chosen. The exclusive statement is unchanged, and the trigger's `WHEN` is false for it |

The trigger writes those rows instead of locking them, so that above `READ COMMITTED` the side with the older snapshot fails. A slot's row is
inserted only behind a write of the lock's row, because the trigger could not see it otherwise.

A reader writes no row, so `xmin` cannot show a savepoint. The function counts the backend's locks on transaction IDs instead.

The function disables sequential scans. After `ANALYZE` the planner chose one for a small table, and its predicate lock failed one of two overlapping
`SERIALIZABLE` permits in 20 of 20 pairs; with the index, in none. The trigger compares in the collation `C`, because in a table
that was recreated with a linguistic one it found no slot, and a writer overlapped a stale permit.

## Costs

- The table's owner must run `CreateTable` once. It takes the table's exclusive lock.
- While a successor waits for a stale transaction, it holds the lock's row, so other new grants wait too. Transactions of grants that have advanced do not.
- Stale readers whose transactions overlapped without a gap [delayed a writer](bugs/stale-readers-starved-a-postgres-writer.md). The fence in memory raises its marks before it waits, and has no such delay.
- A check of a reader or a permit reads `pg_locks`, whose cost grows with the server's connections. It was timed on one connection only.

## Redis

Further keys would need the hash slot of the lock's key, and 10,000 of them would have to be declared. So the one key has fields of a fixed width, and
an exclusive grant overwrites it with the plain token, as before. The script reads the whole key, which at 10,000 slots doubles its time. With 4 slots it is unchanged.
