# Overlapping stale readers starved a writer in PostgreSQL

- **Symptom.** While a successor waited for a stale reader's transaction, further transactions of stale readers passed the fence. If they overlapped, the successor never continued.
- **Cause.** `FOR SHARE` joins the other share locks of a row without entering its queue, and the successor's mark is uncommitted while it waits.
- **Fix.** A waiting update holds the row's tuple lock, which `pg_locks` shows. A reader that finds it is rejected as stale, like in the fence in memory.
  The error then names the lowest mark that the successor can have. `pg_locks` is read only if another transaction has touched the lock's row since its last write.
- **Rejected.** Advisory locks have a fair queue, but any role can hold them. Making the reader wait would deadlock a transaction that checks twice.
- **Cost.** One more query by primary key in each check of a reader. It was not timed.
- **Test.** `TestOverlappingStaleReadersDoNotDelayAWriter`.
