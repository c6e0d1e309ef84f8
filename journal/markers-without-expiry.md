# Undoing a migration from 0.5.0 gave two holders

An independent model-run test of [marker expiry](marker-expiry.md) moved a stopped 0.5.0 cluster to new machines, and later started this release on the first ones. They granted a held lock at once, with a lower token.

Markers of 0.5.0 have no expiry, and were accepted at any age. Such a marker now proves nothing to other members until members with a proven history have confirmed it. A rolling upgrade always has those.
Ignoring these markers was rejected, because an upgrade of a group of one or two replicas, or with a member down, would lose its locks.

Cost: upgrading a majority of a group at once counts as a reboot, and drops its locks.

Open, for machines that last ran 0.5.0 and have not rebooted: a sole replica needs no confirmation (`TestUndoneMigrationOfASoleReplicaGivesOneHolder`). Nor does a sole voter, which lowered tokens on real processes. Counting its start as a reboot was not tried. A process that still has the old history,
because it runs 0.5.0 or never stopped, confirms the marker.

Tests: the scenario `undone-upgrade-migration`, `TestMarkersWithoutExpiryDoNotConfirmEachOther` and `TestMarkerOfUnknownAgeNeedsAProvenPeer`.
