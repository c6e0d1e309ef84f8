# Deleting a node's table acted as an unchecked attestation

An independent model-run test of the runbook restored the voters from images, stopped a replica, and deleted its `[[node]]` table so that the recovery could finish. When that replica started again behind a split,
it resumed from its marker, and granted the lock with a lower token. Deleting the table of a running replica did the same.

The fencing quorum counted only the file's replicas, and could omit one. It now needs every replica of the file or the directory. Only `attest stopped` excuses one: it needs `--confirm`, rejects
a node that answers, and covers a minute, which outlasts the node's [marker](marker-expiry.md). Neither the runbook nor `status` advises deleting a member's table.
The [restore's variant](restore-with-omitted-members.md) has its own fix.

Cost: after a power failure of the cluster, one missing replica stops every region until it returns or is attested.

Tests: the scenarios `reload-after-rollback` and `images-before-replacement`; `spec/fence.pml`.
