# Minimum holds and missed turns changed the order of a queue

All three were found by independent model-run tests. The tests are in `lockstate/testdata/scripts`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a takeover, the nearest waiter with a minimum hold passed earlier ones | All were suspended, and the first to answer found an empty queue | From regional format 7 they are marked as deferred. The first `ACQUIRE` with a hold after the wait returns all that are due, in order | `deferred_waiters.txt`, and the reference model |
| A session passed a waiter for a lock that it had never waited for | A missed turn of several locks named the first | From format 7 it names a contended one | `turn_of_several_locks.txt` |
| A retry at the reported time failed | The time was that of the oldest grant's hold | It is the latest for another mode, and the earliest for a permit | `holds_of_several_grants.txt` |

A logged command for the return was rejected: a newcomer could pass between the end of the wait and that command.

**Cost.** A dead deferred waiter delays the next by one offer's timeout. A failed try visits the lock's grants if the table has any minimum hold.
