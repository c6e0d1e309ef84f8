# A takeover's gap started at the last grant

**Found by** an independent model-run test of the manual. A namespace was idle for 45 s before an outage, and its gap covered those 45 s for good.

**Cause.** A gap started at the end of the last block, and an idle table closed none.

**Fix.** A group with a history logs the time every 5 s. An idle table that is not frozen then closes an empty block, which is final under the usual conditions, and its last segment keeps that time.

**Tests.** `TestGapStartsAfterTheLastIdleEntryWithALease`, `TestFrozenTableRecordsNoIdleTime` and `TestIdleGroupWithAHistoryLogsTheTime`.

**Cost.** An idle group with a history writes one entry and one transaction every 5 s. A replica visits 128 histories per second, so with thousands a gap starts that much earlier.
