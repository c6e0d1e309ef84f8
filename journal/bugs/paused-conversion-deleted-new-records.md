# A paused conversion deleted new records, and kept older ones

- **Found by** reading, after the fix for a history that a low disk had deleted. An independent model-run test then showed it on processes.
- **Symptom.** With under 2 GiB free, the conversion of format 1 stayed paused after the upgrade. The new file kept only its last 16 MiB.
- **Cause.** The copy needed space for both files.
- **Fix.** Once the upgrade has finished, the copy punches a hole for each page of parts that it has committed, and writes delete nothing meanwhile.
  Each step measures the free space instead of estimating it, so a file system that keeps the blocks only pauses the copy again.
- **Cost.** The conversion may use a quarter of the free space that is reserved for the log. Afterwards the ordinary rule for a low disk deletes the oldest records, which the pause kept.
  With 200,000 old and 50,000 new grants, and space freed at the end, 181,203 were left, with every new one. Before, 232,919 were left, with a gap of 17,081 new ones.
- **What remains.** [The time before the upgrade has finished](../../docs/known-issues/paused-conversion-leaves-no-gap-after-older-records.md). The only free space is then the log's reserve, and a rollback needs the whole old file.
- **Tests.** `TestFinishedUpgradeConvertsInPlace`, `TestConversionInPlaceDeletesNoNewRecord`.
