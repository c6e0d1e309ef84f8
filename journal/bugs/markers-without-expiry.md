# Undoing a migration from 0.5.0 gave two holders

An independent model-run test of [marker expiry](marker-expiry.md) moved a stopped 0.5.0 cluster to new machines, and later started this release on the first ones. They granted a held lock at once, with a lower token.

Markers of 0.5.0 have no expiry, and were accepted at any age. Such a marker now proves nothing to other members until members with a proven history have confirmed it. A rolling upgrade always has those.
Ignoring these markers was rejected, because an upgrade of a group of one or two replicas, or with a member down, would lose its locks.

Cost: upgrading a majority of a group at once counts as a reboot, and drops its locks.

A later independent model-run test found two gaps, each with two holders or a lower token on real processes:

| Gap | Fix |
|---|---|
| A sole replica or voter confirmed its own marker | Its history is unproven. A sole replica keeps it, with its locks, once the global group confirms a directory that names that history and has no recovery |
| A process of 0.5.0 that had just started on its own old marker confirmed the other's | A peer of 0.5.0 counts only once it leads or sends a Raft message |

The age of the log's files was rejected as evidence of a short stop: it comes from the wall clock, and an idle group writes nothing.

Cost: a sole replica loses its locks in the upgrade if it has no global majority, or if the global log recovers then. So a cluster of one node always does: its two cases have the same disk and marker.
`TestLockSurvivesTheUpgradeOfAOneNodeCluster` is the expected failure.

If a majority of a group starts 0.5.0 again on the first machines, those processes resume the old history among themselves. Others cannot tell them from processes that never stopped, which a rolling upgrade must trust.
If all nodes do so, no code of this release runs or has written their disks, so it can have no fix.
If only that majority does, a `pinned` namespace needs no message from any other node, so this release has nothing to refuse. Nor can it erase the markers, which are in the memory of machines on which it never ran.
`TestUndoneMigrationToThePreviousReleaseGivesOneHolder` is the expected failure.

Tests: the scenarios `undone-upgrade-migration`, `undone-migration-of-sole-replica`, `undone-group-migration-of-sole-replica`, `undone-migration-of-one-node`, `upgrade-of-sole-replica`, `upgrade-of-sole-voter` and `upgrade-of-one-node`;
`TestMarkersWithoutExpiryDoNotConfirmEachOther`, `TestSoleVoterWithMarkerOfUnknownAgeIsUnproven` and `TestStartingPeerOfThePreviousReleaseConfirmsNoMarkerOfUnknownAge`.
