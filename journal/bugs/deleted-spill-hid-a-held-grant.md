# After a stalled secondary, the history omitted a held grant without a gap

- **Found by** an independent model-run test of [the spills](stalled-secondary-dropped-its-history.md), on processes. Causes 2 and 3 came from reading the code.
- **Symptom.** A grant started during a stall, and later records exceeded the history's size limit. After the stall, `history --at` for the present printed nothing, although the lock was still held.
- **Causes.** A query lists only the gaps that overlap its period, so a grant that outlasts a gap needs a record of its own.
  1. Every replica deleted its oldest spills, and kept no such record. It also deleted the spills of a scan for held grants.
  2. A read did not wait for the blocks of such a scan once they were spilled.
  3. Later blocks are stored ahead of the spills. If the size limit deleted one of them meanwhile, the archive skipped the remaining spills.
- **Fix.** A lost spill restarts the scan of its table. No limit deletes the spills of a scan, and reads wait for them. Deletions wait until all final spills are stored.
- **Cost.** One scan, during which the history's reads wait. The spills of a scan exceed the size limit by about 60 bytes for each held grant. Such a grant has an estimated start.
- **Tests.** `TestGrantFromALostSpillIsListedWhileItIsHeld`, `TestSpillsKeepHeldRecordsBeyondTheLimit`, `TestReadWaitsForSpilledHeldGrants`, `TestSizeLimitDeletesNoRangeAheadOfItsSpills`.
