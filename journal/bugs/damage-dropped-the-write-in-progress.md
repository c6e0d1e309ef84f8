# The write that found a damaged page was dropped

- **Found by** an independent model-run test of the salvage, on a group with one replica.
- **Symptom.** A grant from after the damage was missing, in a reported gap.
- **Cause.** A failed write was only fetched from other replicas, although the new file could take it.
- **Fix.** The archive repeats that write in the new file.
- **Tests.** `TestWriteThatReachesDamageIsStored`. `TestArchiveIsUsableAfterAFailure` needed its first write to be dropped, so that a later one could fill the disk. That write is now shorter.
