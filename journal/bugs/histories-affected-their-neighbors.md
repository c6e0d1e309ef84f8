# One history's reader or secondary failed the others

**Found by** independent model-run tests on processes. One identity with 300 searches in progress failed every other identity's history queries.
While one `fast` namespace's secondary was stalled, every other history of the group lost its grants for good.

**Cause.** Reads shared one FIFO queue, and one limit per history. Blocks that were not final shared one limit of 64 MiB, beyond which every replica dropped the next block of any history.

**Fix.** Identities take turns at the archive, and each has its own limit. A block is dropped only if its own history also exceeds its share of the 64 MiB.

**Tests.** `TestIdentitiesTakeTurnsAtTheArchive`, `TestEachIdentityHasItsOwnLimitOfHistoryReads` and `TestStalledHistoryDropsNoBlockOfAnother`.

**Limit.** The stalled namespace itself still got a reported gap beyond 64 MiB, until [its blocks waited on the disk](stalled-secondary-dropped-its-history.md).
