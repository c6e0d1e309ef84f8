# A leader change hid a crashed election set

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** After a set's last instance crashed and the group changed its leader, `status` was healthy and no alert fired.
- **Cause.** A leader learns of sets only from polls.
- **Fix.** The reply that gives a follower its lease deadlines each second also lists up to 256 sets without members. A new leader reports them for the rest of their 15 minutes, or until a member polls.
- **Rejected.** Copying every set would raise a critical alert for one that left cleanly during a leader change.
- **Not fixed.** The list does not follow a move or a takeover, and lacks a set that crashed within about 3 s of its leader. An inherited set shows counts but no names.
- **Tests.** `TestCrashedElectionSetOutlastsItsGroupsLeader` and `TestFailedSetIsInheritedUntilItExpiresOrGetsAMember`.
