# Synced spills fell behind, and their records were lost

- **Found by** an independent model-run test of [the snapshot's unstored blocks](snapshot-omitted-unstored-grants.md).
- **Symptom.** With a stalled secondary and syncs of 5 ms, 176 of 200 histories had gaps after 32 s. A restart's replay of the log also outran syncs of 30 ms.
- **Cause.** Each history spills a block per second, and each file took two syncs, one after another. Beyond 64 MiB of backlog, blocks are dropped.
- **Fix.** The files of one job are synced concurrently.
- **Test.** `TestSpillsOfOneJobAreSyncedConcurrently`.
