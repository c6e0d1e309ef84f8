# Local calls of a `fast` namespace waited for a lost secondary

**Found by** independent model-run tests of takeovers and of suspected faults, on processes.

| Shown | Cause | Fix | Test |
|---|---|---|---|
| After a snapshot and a rolling restart, every local call failed after 5 s | A snapshot does not name the uncopied records, so every output waited | While a copy is stalled, a leader that knows them logs them about once a second | `TestLoggedRecordsLimitTheDelaysAfterASnapshot` |
| A lock with 17 local readers waited for the end of any remote session | The rule avoided a visit of every reader | The end or revocation of a remote session lists the locks in which it has an additional grant | `TestOnlyTheEndOfItsOwnReaderDelaysASharedLock` |
| The limit of 5 s became 9 s | Only the output with the lowest dependency was checked | The table keeps the time of its oldest output | `TestLaterOutputWithAnEarlierDependencyProlongsNoDelay` |

**Option.** The records could be in the snapshot, but the leader knows of later acknowledgements than its followers, so snapshots would differ between replicas.

**Limit.** Local calls still wait if the records exceed 1 MiB, or if every replica restarts from a snapshot that no such entry follows.
