# A damaged root page hid a replica's whole history

- **Found by** a sweep over the pages of a file, after [the first salvage](damaged-page-deleted-a-history-file.md) was built.
- **Symptom.** With one of the first six pages damaged, or a truncated file, the copy got few records or none. A disk with under 2 GiB free deleted the file uncopied.
- **Cause.** The copy read through SQLite, which needs the file's header and each page above a row. It also needed space for both files.
- **Fix.** It scans all pages with a reader of its own, which replaces the search for readable keys. That needed three changes to the file:
  freed pages are overwritten, or deleted rows would return; each segment's description and its history's ID are repeated among the parts, because the upper pages of `entries` have rows too;
  and a segment has a checksum of its parts, because a rolled-back transaction can leave others with the same keys. Lost spans show as a difference between the rows' sizes and the history's.
  On a low disk, the copy punches holes for what it has committed.
- **Cost.** About 130 bytes per segment, and one more write of each deleted page. The scan keeps about 70 bytes and the key of each row in memory.
- **What remains.** [A disk that is full, or cannot free part of a file](../../docs/known-issues/salvage-on-a-full-disk-costs-no-record.md).
- **Tests.** `TestDamagedRootPageCostsNoRecord`, `TestTruncatedFileKeepsItsEarlierRecords`, `TestSalvageOnALowDiskCopiesInPlace`, `TestSalvageRestoresNoDeletedRecord`, `TestSalvageJoinsNoPartWithAnotherSegment`.
