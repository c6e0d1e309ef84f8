# An administrator of one namespace could fill the data volume

In an independent model-run test, such an identity grew `audit.log` at 32 GB a day, within its rate limit. A full volume stops the node. Nobody waited for one to fill.

A gateway now writes nothing while the file is larger than the volume's free space, and so rejects actions. `TestAuditLogLeavesSpaceForTheStores` shows it.

Two gaps remained, which a model-run review of that fix noted.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Rotated files that stayed on the volume still filled it | Each new file could take half of the remaining space | A quarter of the volume, up to 2 GiB, is reserved. A new file may take only 1 MiB of that, so that operators can still act | `TestRotatedAuditLogsLeaveTheReserve`, `TestAuditLogStopsAtTheReserveUntilItIsRotated` |
| `status` was healthy while a gateway rejected every action | Only the caller got the error | The gateway checks its file each second, and reports a failed or stalled write in `status`, a metric and an alert | `TestStatusReportsAFailingAuditLog` |

An independent model-run test then limited the size of the gateway's files. The warning ended after a second, because the check wrote no byte. It now writes a `resumed` line: `TestAuditWarningLastsUntilAWriteSucceeds`.

**Cost.** Operators' actions fail at that gateway too, until the file is moved. Deleting old records instead would let that identity erase the record of its own actions.
