# A group of release 0.6.0 resumed with an empty table, and a pinned source lost its holders

## A lower token after a resumption

**Bug.** `init` starts the global log at format 5, also beside groups of release 0.6.0. The expiry of such a group's lease marked its namespace as suspended, but that release
discards the table. Once upgraded, the group created an empty table for the same table ID and resumed. A resumption keeps the token range, so the tokens started again at its floor.
On processes, a grant got token ...864 after one with ...880.

| Option | Outcome |
|---|---|
| A group creates no table for a suspended namespace | Safe, but `status` would still promise that the group's return restores the locks |
| The leader omits suspended namespaces from its view before format 6 | The same bug follows its upgrade |
| The global log suspends only at a group with a fast lease | Chosen. That lease shows that the group had format 6 before the entry, and already decides whether a move records its source |

## A split at the end of a pinned move

**Bug.** A pinned source stopped renewing one TTL after its ownership release, so a split in that window ended live holders, under the one policy that promises to outlast every split.

The exception existed because a lost pinned source blocks the expiry of inherited sessions until an attestation. But the same loss one round trip earlier stops the whole namespace until that attestation,
so the exception saved the operator nothing that the policy does not already cost. It is deleted. The 3 s rules remain for moves during an upgrade, which the simulator reaches by hiding the groups' upgrades.

**Side effect.** `reboot-beside-restarting-voters` then failed in 7 of 30 seeds. The source's confirmation restarts the residual validity under the new leader, which logged no progress for a record from its own term,
so its restart lost that time. A leader now also logs progress if its term was younger than the record's duration. The scenario is unchanged.
