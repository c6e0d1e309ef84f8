# The log fence could not check one record against two locks

A review of the code found it. The rules tell a holder to fence each lock of its grant, but `CheckRecord` took one resource and consumed the offset, so the second call reported a repeated record.

`CheckRecordWithResources` checks all of them, and raises no mark if it drops the record. Test: `TestRecordOfSeveralLocksCountsOnlyIfEachClaimDoes`.
