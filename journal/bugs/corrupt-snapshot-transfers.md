# Corrupt snapshots in transfers

**Found by** an independent model-run test of disk faults.

**Symptom.** One bit of a leader's snapshot file changed between its save and its transfer. With a state of at most 1 MiB, the follower installed it under a
new checksum, later led, and granted a held lock again. With a larger state the intact follower exited, at every start.

**Cause.** The sender compared only the file's trailer, and dropped the checksum from a snapshot of one chunk. The receiver treated a wrong checksum as a failure of its own disk.

**Fix.** A save keeps a checksum for each 16 KiB in memory, and each chunk is verified as it is read. So corrupt data reaches no receiver's decoder, not even one of
the previous release. The leader then saves again and hands over. Every transfer carries the checksum, and a receiver discards a mismatch.

**Rejected.** Stopping the leader: its follower has no data yet, so a group of three would lose its majority. Verifying the whole file before or after the transfer: the
first misses a later change, and the second lets the decoder see the data.

**Cost.** A second CRC-32C pass for each save, and 256 KiB of memory per GiB of state.

**Tests.** `TestLeaderSendsNoCorruptSnapshotDataAndReplacesTheFile`, `TestReceiverDiscardsASnapshotWithAWrongChecksum`.
