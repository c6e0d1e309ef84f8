# A paused conversion kept only 16 MiB of new records

- **Found by** reading, as what [the conversion in place](paused-conversion-deleted-new-records.md) left open.
- **Symptom.** During an unfinished upgrade with under 2 GiB free, a history lost its earliest new records, and kept the older ones.
- **Cause.** The rule for a low disk limits a history to its present size, but saw only the new file, which starts empty.
- **Fix.** New records may use the space that the conversion may use: a quarter of what is free, down to 256 MiB. With 1 GiB free, that is about 11 million grants instead of 0.7 million. This also replaces the special case for a process without limits.
- **Cost.** The pause and the conversion can each take a quarter of the log's reserve.
- **What remains.** [A longer pause](../attempts-history.md).
- **Test.** `TestPausedConversionKeepsNewRecordsWhileItHasSpace`.
