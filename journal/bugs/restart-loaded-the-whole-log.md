# A restarting replica loaded its whole log

**Found by** a measurement of the [servers' memory](../server-memory.md). It was a known issue.

**Shown.** With 2 million locks, a restarting replica reached 944 MiB, where the leader had 406.

**Cause.** `storage.Open` returned the data of every entry after the snapshot, up to six times the snapshot's size, and the Raft log kept it until it was applied.

**Fix.** `Open` still validates every record, but keeps only the last 48 MiB, the membership changes, and a location and checksum for each other entry. The log reads those when the library asks for them,
and drops each once it is applied, so no snapshot deletes a segment that is still needed. A member does not campaign during that replay, because the library would first read all committed entries in one step.

| Rejected | Reason |
|---|---|
| Applying the entries inside `Open` | The member could neither vote nor acknowledge for seconds |
| Empty entries for the library, and a read in the background before each is applied | A leader could then send none of them, which stops a group whose longest log is uncommitted |

**Cost.** The older part of a long log is read twice, the second time on the member's own thread, 64 KiB at a time. A stalled disk thus delays that member's votes during its replay.
After a restart of a whole group, the election follows the replay of that part. The peak on processes was not measured again.

**Tests.** `TestRestartKeepsNoMoreOfTheLogInMemoryThanARunningMember` was the expected failure. The others are in `long_log_test.go` and `unloaded_entries_test.go`. Most simulated clusters retain only 256 or 2,048 bytes of log, so their restarts take this path.
