# One damaged page deleted all histories of a replica

- **Found by** an independent model-run test that flipped bits in the file.
- **Cause.** The archive deleted a damaged file, and relied on other replicas. Records that they lacked were lost.
- **Fix.** The file is renamed, and imported into a new one by the code that converts format 1. After a failed read of a key, the import doubles its step and then bisects, to the first revision whose search succeeds.
  In a file with 80 segments, each page but the first six was zeroed in turn. A page of records cost its 3 to 7 segments, and a page of keys about 40.
- **Rejected.** Deleting only the damaged segment in place: SQLite reads the damaged page again to free it or to reuse its key. Reading without page checksums would survive a flipped bit in a root page, but no lost sector.
- **Cost.** The copy needs as much disk as the file. On an almost full disk the rest is deleted, as before, because a paused copy would keep the space that the fetch from other replicas needs.
  Records that are not copied or fetched yet show as a gap.
- **What remains.** A damaged root page hid all that was below it, until [a later fix](damaged-root-page-hid-a-history.md).
- **Tests.** `TestDamagedPageCostsOnlyItsOwnRecords`, `TestSalvageOutlastsARestartAndFurtherDamage`, `TestMisplacedPageInventsAndHidesNoGrant`.
