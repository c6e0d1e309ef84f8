# `init --destroyed` accepted a node that was running

**Symptom.** An operator names replicas as destroyed that still run as a majority of their group. If their file lists none of the restored voters,
they never connect to one, so nothing restarts the recovery's wait, and their `pinned` locks get second holders. `attest destroyed` rejects the same mistake.

**Cause.** The nodes are deleted from the file, and the backup had no addresses, so `init` could not contact them.

**Fix.** A backup of version 5 has the members' peer addresses. `init` fails if one of those accepts a connection, is unknown, or cannot be resolved for the moment.
It makes no handshake, so it needs no certificate and also finds a paused process. An address that a configured member has taken is skipped: that member cannot start until it is free.

| Rejected | Reason |
|---|---|
| Remove the flag, and keep the nodes in the file until `attest stopped` | A group needs a majority of its file's replicas even with an attestation, so a restore after the loss of most replicas would be impossible |
| Accept a bare name if the backup has no address | The mistake would remain for every existing backup |

**Limit.** A node that is cut off from every restored node sends and answers nothing, exactly like a destroyed one. No rule can tell them apart, so that remains a false attestation.

**Tests.** `TestRestoreRejectsADestroyedNodeThatRuns` and `TestInitRejectsOmittedMembersUnlessDestroyed`.
