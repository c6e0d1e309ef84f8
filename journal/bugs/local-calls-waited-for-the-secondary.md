# Local calls of a `fast` namespace waited for a lost secondary

**Found by** independent model-run tests of takeovers and of suspected faults, on processes.

| Shown | Cause | Fix | Test |
|---|---|---|---|
| After a snapshot and a rolling restart, every local call failed after 5 s | A snapshot does not name the uncopied records, so every output waited | The snapshot names them (see below) | `TestSnapshotLimitsTheDelaysToUncopiedRecords` |
| A lock with 17 local readers waited for the end of any remote session | The rule avoided a visit of every reader | The end or revocation of a remote session lists the locks in which it has an additional grant | `TestOnlyTheEndOfItsOwnReaderDelaysASharedLock` |
| The limit of 5 s became 9 s | Only the output with the lowest dependency was checked | The table keeps the time of its oldest output | `TestLaterOutputWithAnEarlierDependencyProlongsNoDelay` |

**First fix.** The names were logged, so that snapshots stayed equal between replicas. Local calls then still waited if the names exceeded 1 MiB, or if every replica restarted from a snapshot that no such entry followed.

**Second fix.** The names are in the snapshot after all, as a record that the comparisons of replicas skip. Any replica's names suffice for any other. That removed the logged list with its limit and its timer.
`TestLocalReadIgnoresManyUncopiedRecordsAfterASnapshot` was an expected failure before. The cost is a visit of the list of changes at each snapshot, which is bounded by 256 MiB.
