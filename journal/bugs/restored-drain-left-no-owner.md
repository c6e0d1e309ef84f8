# A restored drain left a namespace without an owner

An independent model-run test of restores drained the only failover region of a namespace, which therefore kept serving there. After a restore it had no owner.

A restore [keeps drains](settings-lost-in-a-restore.md), and no draining group received a namespace. From global format version 4, a draining home group does, if none of the namespace's failover regions accepts it.

Test: `TestRestoreAssignsANamespaceThatCannotLeaveItsDrainedRegion`.
