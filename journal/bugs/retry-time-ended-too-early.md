# A retry at the reported end of a minimum hold failed

**Found by** a model-run review of an earlier fix, which recorded it as a known issue.

**Shown.** A retry after `retry_after_ms` was rejected again after a change of leader, or if the grant had been revoked.

**Cause.** A new leader continued the log's clock from when it applied the last entry. In a busy group it learns of that commit only after its election, so the hold lost that time. And the reported time ignored the validity of a revoked token.

**Fix.** The leader counts from when it had received its last entry, as `spec/holds.pml` already assumed. The reported time covers the validity. [A restart](../../docs/known-issues/retry-time-holds-across-a-restart.md) still prolongs a hold.

**Tests.** The scenario `leader-change-during-minimum-hold`, and `TestRetryTimeOutlastsARevokedToken`.
