# A history from release 0.7.0 accepted another cluster's cursor

- **Found by** reading, after histories had got random IDs.
- **Cause.** A history that 0.7.0 has enabled keeps the ID 0, because the ID is part of its key on every disk. Its cursors thus named no cluster.
- **Fix.** Such a history's cursors carry the ID of the global log. Release 0.7.0 ignores that suffix, so it needs no new format.
- **Rejected.** A second ID that the upgrade assigns would outlast a restore, but changes the global format and the backup, and starts only when the upgrade has finished.
- **Cost.** After a restore of the cluster, such a history rejects its earlier cursors.
- **What remains.** A cursor that 0.7.0 has issued has the same bytes in both clusters. [A later fix](unnamed-cursor-was-accepted.md) rejects it.
- **Test.** `TestEarlierHistoryRejectsAnotherClustersCursor`.
