# Replica stores from another founding

**Found by** an independent model-run test of membership changes.

**Symptom.** A group was added again while one server still had its old subdirectory. The servers with new stores exited in a loop, with their other groups and voters.
A new replica that got `init` by mistake also exited, instead of joining.

**Cause.** A member without entries stopped at any other founding hash. That rule is meant for founders with different files.

**Fix.** A store that has a lineage has run, so it is no fellow founder. A replica ignores it, and joins its group once that has a leader. As for another lineage, a store
that the directory names is never moved aside. Voters still stop, because a restored voter may have the only copy of the directory.

**Tests.** `TestStoreOfAnEarlierGroupStopsNoFounder`, `TestReplicaInitializedFromAnotherFileJoinsTheRunningGroup`.
