# Untrue reports about a failing audit log

**Found by** an independent model-run test of the operator's tools, which made system calls on `audit.log` fail.

| Symptom | Cause | Fix |
|---|---|---|
| While syncs failed, the file got a `resumed` line each second | That line was the check | It is written only after a sync of the log, and a write and a sync of `audit.log.probe` at the same offset |
| That line lacked the `dropped_count` of the failed writes | It bypassed the writer's loop | The loop writes it |
| A restart cleared `audit_log_failing`, although the gateway still rejected every action | The check at the start wrote no byte | The start writes the probe file too |

The probe shows a fault of the volume, a quota or a limit on file sizes. A fault that only the log's own writes meet shows at the first action, as does any fault that starts while the gateway is idle.
That stays open, with the expected failure `TestStatusReportsAFailingAuditLogBeforeAnAction`: only a write to the log itself shows every fault, and a probe each second would sync the replicas' volume as often.
So a restart still clears the warning of such a fault, which `TestReopenedAuditLogStillReportsItsFailure` shows as an expected failure.

**Rejected.** Writing to the log and truncating it would make log shippers read the whole file again, and fails on an append-only file. A line at each start would reach every reader that expects a request in each line.

Tests: `TestAuditLogResumesOnlyAfterAProbe`, `TestAuditLogStopsAtTheReserveUntilItIsRotated`.
