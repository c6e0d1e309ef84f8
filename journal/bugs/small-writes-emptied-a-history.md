# On a low disk, each small write deleted a whole segment

- **Found by** an independent model-run test of the [conversion in place](paused-conversion-deleted-new-records.md), on processes.
- **Symptom.** With 1.5 GiB free, 60 single grants deleted 120,980 of 150,001 converted ones. Any history shrank to 16 MiB in that way.
- **Cause.** The limit of a write was the size before that write. A deletion frees a whole segment, so it lowered the limit of the next write.
  Release 0.7.0 has the same rule. A paused conversion had kept its file away from it, and the conversion in place did not.
- **Fix.** The limit of the last deletion, which the header already stores, stays in force.
- **Cost.** None. The file already has that space.
- **Test.** `TestSmallWritesOnALowDiskKeepTheSizeOfAHistory`.
