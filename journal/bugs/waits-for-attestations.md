# Ordinary faults that need an attestation

**Found by** a review of the availability promises. An independent model-run test of upgrades found the second case on disks that 0.5.0 had last used in containers.

| Fault | Why the cluster waits | Expected failure |
|---|---|---|
| Half of a group reboots while a member stays down | [That member may serve with nodes that no disk lists](silent-nodes-in-recovery.md) | `TestGroupServesAfterARebootWithOneReplicaDown` |
| Half of a group reboots, and its stores record no hardware ID of their machines | [The stores may be copies](unknown-machine-identity.md) | `TestClusterWithoutHardwareIDsServesAfterAPowerFailure` |
| A witness gets an empty disk | Its earlier process may still renew a lease | [Since fixed](../takeover-during-maintenance.md#a-witness-with-a-new-disk) |

**Open.** In each case the running nodes have the same disks and messages as in a split that gave two holders under 0.5.0. `status` prints the `attest stopped` that ends the wait.

**Rejected.** Trusting a store of 0.5.0 that records no hardware ID: an image of it would stay trusted on any machine.
A later test waited for an attestation on such images, which the runbook had not mentioned. It now does.
