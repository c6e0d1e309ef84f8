# `status` reports a blocked recovery once

**Problem.** After a power failure with one machine down in each of five regions, every waiting member had a critical entry, and so did each leaderless group. All had the same remedy.

**Decision.** `status` builds one entry for all groups that one `attest stopped` unblocks, and one for each group that needs something else. It removes the warnings that end with the wait.
It reads the members' statuses, because the gateway may have no directory, or one from before a restore. Such a directory made `status` advise `attest destroyed` for a group that had just been restored.
Warnings about other nodes stay, and the summary line still counts the leaderless groups. The scenario `power-failure-advice` runs the printed command, and expects a grant within 30 s.

**Advice never erases the only log.** A restore is advised only for replicas whose log the directory of a running recovery does not name. An old voter is stopped and attested, and keeps its data.

## A group on the voters' nodes can be rebuilt

`attest destroyed --group` was rejected while a replica with a log answered, and stopping those replicas stopped the voters. The operator had to erase the last logs first, before anything had confirmed that the group was lost.

A leaderless replica now reports a lost majority once the voters that may still have its log are no majority: the others answer from empty or newly initialized stores.
Such a replica blocks no attestation, because it can elect no leader. It also sends no acceptor reports, and reports no lease. Silent replicas are no evidence, so a survivor still blocks the attestation of a group that is merely down.

**Rejected.** Letting a node run without the replica of its `group` would need a second configuration file for the procedure.

**Wrong guess.** The survivor seemed to need no change. The simulator's handover check showed that it still reported its `pinned` lease, since no leader tells it of the attestation.
