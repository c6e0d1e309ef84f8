# Removing a group, or replacing machines, lost most of a history

**Found by** two independent model-run tests on processes. The documented removal of a region succeeded within 2 s of a move, and most of 1.5 million grants were lost.
Replacing three replicas in turn, by `node replace` or with empty disks, lost the older part of a history while `status` was healthy.

**Cause.** A fetch was local background work, which nothing reported or awaited.

**Fix.** The leader that decides on a removal asks the departing replicas. Each offers its ranges to the owner's replicas, and agrees once a majority of them lacks none.
`status` warns with `history_incomplete` while a replica fetches, which covers the empty disk.

**Rejected.** Asking only the recipients whether they are fetching: one that is cut off from the source, or has not started yet, looks complete.

**Tests.** `TestRemovalWaitsUntilAMajorityHasTheHistory`, `TestGroupRemovalWaitsForItsHistories` and `TestRemovalNeedsACurrentAnswerOrSilence`.

**Cost.** In a cluster with any history, a removal takes about a second longer, and that of a stopped replica 10 s. A replica that is silent for that long counts as stopped.
