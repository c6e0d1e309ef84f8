# A stop of the servers ended locks with a long TTL

**Found by** an independent model-run test of the user guides, on processes.

**Shown.** The owner's servers were stopped for 24 s. A job with a TTL of 5 min lost its lock, and its namespace had no owner for 6.1 min.

**Cause.** The replicas' markers had expired, so the group started a new history, whose registration dropped every table.

**Fix.** A marker expires only because another history may have served, and the directory knows whether one has. So the recovery is unchanged, and the leader collects a second piece of evidence: that a majority's
last proofs are within its log. The registration then leaves the tables with a residual validity suspended, and the group resumes them. It needs regional format 7 and global format 6.

| Alternative | Why not |
|---|---|
| A marker that lasts for the longest TTL | The group's other namespaces, and its acceptors, would resume beside a history that has served |
| Revive the markers after a read of the directory | Another history that is waiting could register just after that read |
| The last proofs of every voter | Built first. A majority that restarts a second before the third member recovers without it, and 6 of 12 seeds lost the lock |
| Look up the leader's own last proof in its log | Built first. The log may be compacted by then. The leader now compares the position at its election |

**Tests.** `spec/continuation.pml`, with a counterexample for each of five guards. The scenarios `stop-under-long-holder` and `stop-of-long-holders-group`. `stop-with-lost-long-grant`, `stop-beside-copies-with-long-holder` and `TestLeaderHasEveryEntryOnlyByTheLastProofsOfAMajority` have the cases that must keep nothing.

**Cost.** A group with long TTLs whose other members have rebooted waits up to 1 s longer for last proofs that do not come.
