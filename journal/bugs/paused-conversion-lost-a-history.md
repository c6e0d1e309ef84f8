# A paused conversion lost a history

- **Found by** an independent model-run test of the upgrade on small disks. No release had it.
- **Symptom.** Three replicas were upgraded with under 2 GiB free. Once they had space again, 32,675 of 250,000 grants were left. Release 0.7.0 kept 170,000 on the same disks.
- **Cause.** The low disk limited the new file to 16 MiB, which marked every earlier revision as deleted. The conversion then skipped all segments, and the old file was removed.
- **Fix.** The conversion undoes a deletion that the history's size limit does not require, and starts that history again. The replica fetches the rest of the range from the others.
- **Limit.** While the conversion is paused, the new file still grows no further than 16 MiB or its present size. Later grants that it drops, and that no replica has, stay a reported gap.
- **Tests.** `TestLowDiskDeletesNothingOfAnUnconvertedFile` and `TestImportKeepsADeletionByTheSizeLimit`.
