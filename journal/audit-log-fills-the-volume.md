# An administrator of one namespace could fill the data volume

In an independent model-run test, such an identity grew `audit.log` at 32 GB a day, within its rate limit. A full volume stops the node. Nobody waited for one to fill.

A gateway now writes nothing while the file is larger than the volume's free space, and so rejects actions. `TestAuditLogLeavesSpaceForTheStores` shows it.

**Cost.** Operators' actions fail at that gateway too, until the file is moved. Deleting old records instead would let that identity erase the record of its own actions.
