# A snapshot omitted the grants that the archive lacked

- **Found by** reading, after [a stalled secondary's blocks were spilled](stalled-secondary-dropped-its-history.md).
- **Symptom.** Every replica took a snapshot during a stall of the secondary, and restarted. The history then had a gap from the stall to the snapshot. On processes, with stalled voters and a killed secondary, it listed 43,040 of 128,000 grants. With the fix it listed all.
- **Cause.** A snapshot replaces the entries from which a restart derives the blocks, but those that were not yet stored lasted only as long as the process. That included final blocks in the archive's queue.
- **Fix.** From format 7, a snapshot has each such block, and the conditions that it still waits for. For a spill it has the name of the file, which is now synced, and deleted only after the archive's commit.
  A file's name has its checksum, so another replica's snapshot cannot name a wrong one.
- **Rejected.** Delaying the snapshot until the archive has the blocks would let a slow archive stop the log's compaction. Files that a restart finds by itself would have to be matched with the log, which a rollback or a restored disk can change.
- **Cost.** A snapshot grows by about a second of records, by up to 16 MiB during a stall, and by the queue of a stalled archive. Each spill costs two syncs, 64 files per job.
- **Tests.** `TestRestartDuringAStallLeavesNoGapInTheHistory`, `TestSnapshotKeepsTheBlockThatItCloses`, `TestSpillsOutlastARestart`, `TestQueuedBlocksOutlastARestart`.
