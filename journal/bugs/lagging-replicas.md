# A replica that never caught up

**Found by** an independent model-run test of the documented limits.

**Symptom.** With 256 MiB of state, 11 MiB/s of writes and a round trip of 220 ms, an empty replica received one snapshot after another, and passed `/readyz`.

**Cause.** A snapshot moved 1 MiB per round trip, and the log 4 MiB. More log was written during a transfer than the leader keeps. Readiness ignored lag.

**Fix.** A chunk is as large as the log's window. If a member can follow the log, a transfer then accumulates less log than its own size. The replica caught up in about 50 s.
A follower that receives a snapshot, or has lacked committed entries for 1 s, is `catching_up` and not ready.

**Cost.** The loss of a large snapshot's first chunk is detected after 9 s instead of 3 s.

**Tests.** `TestLaggingMemberIsReportedAsCatchingUp`, `TestSnapshotMovesAsMuchPerRoundTripAsTheLog`.
