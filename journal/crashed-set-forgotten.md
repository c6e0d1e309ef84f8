# A leader change hid a crashed election set

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** After a set's last instance crashed and the group changed its leader, `status` was healthy and no alert fired.
- **Cause.** A leader learns of sets only from polls.
- **Fix.** The reply that gives a follower its lease deadlines each second also lists up to 256 sets without members. A new leader reports them for the rest of their 15 minutes, or until a member polls.
- **Rejected.** Copying every set would raise a critical alert for one that left cleanly during a leader change.
- **Moves and takeovers** hid the set too. The leader now also announces the list to every group when it grows, and every 5 s. They keep each entry for 2 minutes.
- **Retraction.** An independent model-run test got a false alert for a set that recovered, left cleanly and moved. The leader now retracts a recovered set once: `TestNextOwnerInheritsNoRetractedSet`. If that message is lost, the false alert remains possible.
- **Limits.** The list lacks a set that crashed within seconds of its leader, or of a move (`TestElectionSetThatCrashesJustBeforeAMoveIsReported`, an expected failure), because only the rejected copy would cover it. An inherited set shows counts but no names.
- **Tests.** `TestCrashedElectionSetOutlastsItsGroupsLeader`, `TestCrashedElectionSetIsReportedAfterAMoveAndATakeover` and `TestFailedSetIsInheritedUntilItExpiresOrGetsAMember`.
