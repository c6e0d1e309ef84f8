# The last proof of an earlier timeline gave two holders

**Found by** an independent model-run test of the recent changes to recovery, on processes. No release had it.

**Shown.** During a long stop, replica B moved to a copy of its data directory. A and B later granted a lock with a long TTL, while C was down. During a second stop, A lost its disk, and B returned to its first directory.
The group continued its history without that grant, and granted the lock again about 85 s before the holder's deadline, in 3 of 4 attempts.

**Cause.** C should have rejected B's last proof, because it knew a later incarnation of B. But a group whose markers have all expired draws those numbers again, and the later one was the lower.

**Fix.** A last proof counts only in the timeline in which the leader's log ended. Numbers rise within one. That rule replaces the need for the leader's own last proof, and so fixes the first of these lost locks:

| Stop | Why the locks were lost | Fix |
|---|---|---|
| One replica of three rebooted, and won the election | The leader had no last proof | Those of the other two suffice |
| Two replicas stopped, after an earlier stop of all three | The third remembered higher numbers from before that | A new proof replaces them |
| A second stop preceded the registration | The log named only its direct predecessor, which was never registered | It names each continued history since the registered one |

**Tests.** `last_proof_timelines_test.go`, `TestHistoryContinuesEachPredecessorSinceTheRegisteredOne`, and the scenarios `long-stop-with-one-reboot` and `long-stop-before-registration`. Each failed before.
`spec/continuation.pml` has the new rule, but its bounds are too small for the two stops of the first case.

**Cost.** A group with long TTLs that has rebooted as a whole also waits up to 1 s for last proofs.

**Open, with no attempt yet.** A [restart just after the stop](../../docs/known-issues/long-holder-survives-a-restart-after-a-long-stop.md) needs the last proof in the marker.
A [stop of the voters too](../../docs/known-issues/long-holder-survives-a-stop-of-the-cluster.md) needs their last proofs, and a bound on the stop below the 6.1 min for which copies of the disks would have waited.
