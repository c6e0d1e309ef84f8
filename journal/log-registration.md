# A group that is initialized twice

**Problem.** Found by reading, while thinking about what an operator does after losing every disk of a region: run `init`
again on new machines with the old names. The recovery protocol protects a minority, so the three new replicas form a
valid group. It adopts the directory, finds that it owns a namespace at epoch 1, creates an empty table, renews the same
lease, and grants locks that are still held, with tokens that were already issued.

**Options.** A warning in the runbook is no fix. Having `init` ask the voters fails when they are unreachable, and makes
bootstrap order matter. Chosen: each regional log draws a random ID in its first term and registers it in the directory.
A different ID is accepted only when the group has no namespace. An unregistered log does not renew, so the ordinary
takeover empties the group, and failback returns the namespaces.

**Price.** A new cluster serves one global commit later. A pinned namespace in such a group waits for an attestation.
Not covered: a majority of one group restored from old images at once, and all voters initialized again without raising
`generation`.
