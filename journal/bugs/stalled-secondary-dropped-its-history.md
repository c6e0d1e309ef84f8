# A stalled secondary left a gap in its history

- **Found by** an independent model-run test of [histories beside a stalled one](histories-affected-their-neighbors.md).
- **Symptom.** A `fast` namespace with a history lost its secondary and the global majority. Local grants continued, and every replica dropped their records beyond 64 MiB.
- **Cause.** A block is not final before the secondary has its changes, and it waited in memory.
- **Rejected.** Tentative segments in the archive would have changed its format, and every query, fetch and salvage. A block of only local grants is not final either, because the ranges of a history are contiguous.
- **Fix.** Such a block's records wait in a file of their own, and only its range in memory. The files need no sync or recovery: a restart has always derived those blocks again, or fetched them.
- **Test.** `TestStalledSecondaryLeavesNoGapInItsHistory` gives a replica 78 MiB of names. It replaces an expected failure that only raised the counters. The mutations `GRANTS_SPILLED` and `SPILLS_PRECEDE_READS` fail it.
- **Cost.** Disk, up to the history's size limit once more. Beyond that the oldest waiting records are deleted, as the limit would delete them anyway. The history's reads wait until the files are stored.
