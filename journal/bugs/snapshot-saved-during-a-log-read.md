# A snapshot was saved while the log was being read

- **Found by** a review of the rollback of early entries against the store's rules for concurrent calls.
- **Symptom.** The read could meet the newer snapshot or a recycled segment, and a failed read stops the node. No run has shown that.
- **Cause.** A leader whose commit had stalled read its log for a due snapshot. If the commit then succeeded and a follower needed a snapshot, a second capture was saved at once.
- **Fix.** The read counts as part of its save.
- **Test.** `TestNoSnapshotIsSavedWhileTheLogIsRead`.
