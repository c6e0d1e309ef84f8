# A read beside the discovery of damage listed neither the holder nor a gap

- **Found by** an independent model-run test, in which eight callers asked for a lock's present holder while a scan reached a damaged page.
- **Symptom.** Two of about 3,500 answers were empty.
- **Cause.** The later reads of the same job used the new, empty file. Its one gap ended before their period, and the held grants were not yet scanned.
- **Fix.** The other reads of that job, and those that wait for the archive, get `RETRY`. A new read waits for the scan.
- **Test.** `TestReadAfterTheLossOfTheArchiveWaitsForTheHeldGrants`.
