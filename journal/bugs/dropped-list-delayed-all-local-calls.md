# A dropped list of changes delayed all local calls

**Found by** an independent model-run test at the limits. It was a known issue.

**Shown.** With a lost secondary and no global majority, the owner's lists of uncopied records exceeded 256 MiB. Every local call in the largest namespaces then waited, even for a lock that no remote client had used.

**Cause.** A replica that had dropped a list no longer knew which records the secondary lacked, and had to assume all of them.

**Fix.** It keeps a 64-bit key for each dropped lock and session, also in its snapshots. A collision only delays an output. A stalled copy now rejects every command that would create a remote session,
not only an acquisition, so the keys are bounded by the table and by the changes before the stall is logged.

**What failed.** The first version turned a whole list into keys at once. That took 565 ms for 1.5 million locks, on every replica, where the election timeout is 240 ms. An entry now drops at most 16,384 changes.
A Bloom filter is smaller, but its false positives would block some local locks for the whole outage.

**Cost.** About 30 bytes for each dropped record, beside the 256 MiB.

**Tests.** `TestLocalReadIgnoresUncopiedRecordsBeyondTheListLimit` was the expected failure. `TestStalledCopyStopsNewRemoteSessions` and `TestOneEntryDropsFewChanges` are new.
