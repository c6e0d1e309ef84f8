# A cursor from release 0.7.0 was accepted by another cluster

- **Found by** reading, after [the fix for new cursors](earlier-history-accepted-a-foreign-cursor.md).
- **Symptom.** A follower with another cluster's cursor skipped grants without an error.
- **Cause.** Such a cursor names no cluster, so nothing can verify it.
- **Fix.** From format 7 it is an invalid argument. The error has the same position as a cursor of this cluster, so a caller who knows its origin loses no event.
  Before format 7, a leader with release 0.7.0 accepts and issues such cursors anyway. Rejecting them then would also end every running follower, which otherwise gets a new cursor with its next page.
- **Cost.** A saved cursor needs that one manual step. [A running follower](upgrade-ended-history-followers.md) does not.
- **What remains.** [Two clusters whose logs have no ID](../../docs/known-issues/cluster-without-a-log-id-rejects-anothers-cursor.md).
- **Test.** `TestEarlierCursorIsRejectedByAnotherCluster`.
