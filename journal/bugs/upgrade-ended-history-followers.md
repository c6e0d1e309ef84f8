# An upgrade ended the running followers of a history

- **Found by** an independent model-run test of [the rejection of unnamed cursors](unnamed-cursor-was-accepted.md).
- **Symptom.** `history --follow` exited with 64 during an upgrade from 0.7.0, if its owner had one replica or was drained into an upgraded region.
- **Cause.** The follower read no page from this release before format 7, so it still had a cursor without a cluster.
- **Fix.** Until a minute after the cluster's upgrade, such a cursor is accepted if its revision is in the table's token range, or near the end of one that ended meanwhile.
- **Cost.** In that period, another cluster's cursor passes if its revision is among those too. Token ranges start at readings of the wall clock in nanoseconds.
- **Test.** `TestRunningFollowerOutlastsAnUpgrade`.
