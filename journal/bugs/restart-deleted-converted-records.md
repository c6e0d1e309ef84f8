# A restart during a conversion in place deleted the oldest records

- **Found by** an independent model-run test of the [conversion in place](paused-conversion-deleted-new-records.md), on processes.
- **Symptom.** Three kills beside a few new grants deleted 8,339 of 150,001, although the disk got space before the conversion ended.
- **Cause.** A new process pauses the conversion until its first limits show that the upgrade has finished. Its writes deleted segments whose pages were already holes.
- **Fix.** No write deletes before those limits, within the conversion's quarter of the free space.
- **Cost.** A replica that starts without the global group may use that quarter before the upgrade has finished.
- **Test.** `TestWriteBeforeTheFirstLimitsDeletesNoConvertedRecord`.
