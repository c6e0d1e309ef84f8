# Elections on slow disks

**Found by** an independent model-run test of disk faults.

**Symptom.** With syncs of 1.2 s on all replicas, the leader handed over, no election succeeded for 31 to 55 s, and live holders lost their locks.

**Cause.** A leader handed over after any write of 1 s. The election timer ran during the syncs that a vote needs, and grew by only one timeout per failure.

**Fix.**

- A leader hands over only if its followers commit four times as fast as it writes.
- The timer restarts when a vote or its request is sent, plus twice the last write's latency. A granted pre-vote extends it once.
- A leader proposes nothing while its successor syncs its candidacy. The library ends a handover after 480 ms, and the next entry made the successor's log too short.

**Failed.** Restarting the timer at the first rejected vote: a candidate that could still win started the next term, and a stop took four terms.

| Syncs | Leader | Before | After |
|---|---|---|---|
| 1.2 s; 3 s | Runs | Lock lost (1.2 s) | No election |
| 0.7 s | Gets SIGTERM | 12 to 13 s without a leader; lock lost | 3 to 7 s; kept in 2 of 2 runs |
| 1.2 s | Gets SIGTERM | Not run | 5 to 13 s; kept in 3 of 4 runs |

**Still open.** A new leader answers renewals only after three syncs in a row, and a split vote adds more. So a leader change with syncs above about 1 s can outlast a TTL of 10 s.
Syncs above about half of the delegation duration end locks under writes without any other fault. No fix was tried; `TestLockSurvivesVerySlowSyncs` is the expected failure.

**Tests.** `TestLeaderKeepsLeadingIfAllDisksAreSlow`, `TestElectionTimeGrowsLinearlyWithSyncLatency`, `TestHandoverWithSlowDisksTakesOneTerm`.
