# A leader change hid a crashed election set

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** After a set's last instance crashed and the group changed its leader, `status` was healthy and no alert fired.
- **Cause.** A leader learns of sets only from polls.
- **Fix.** The reply that gives a follower its lease deadlines each second also lists the sets without members. A new leader reports them for the rest of their 15 minutes, or until a member polls.
- **Rejected.** Copying every set would raise a critical alert for one that left cleanly during a leader change.
- **Moves and takeovers** hid the set too. The leader now also announces the list to every group when it grows, and every 5 s. They keep each entry for the rest of its 15 minutes (`TestCrashedSetOutlastsALateTakeover`).
- **Retraction.** An independent model-run test got a false alert for a set that recovered, left cleanly and moved. The leader now retracts a recovered set (`TestNextOwnerInheritsNoRetractedSet`; its first version passed without the fix). That message can be lost, so a group asks the owner about each entry that is not repeated for 12 s, and a move replaces the destination's entries (`TestLostRetractionIsRepaired`).
- **A crash just before a move or a leader change** was in no list yet. The leader now sends its followers, and a move's destination, one leading session of each set. If that session ends with a lock before any member has polled, the set has crashed. A clean stop releases first, so it raises no alert. An independent model-run test lost the set in a second change, so a leader also passes on the entries that it has received. Tests: `TestElectionSetThatCrashesJustBeforeAMoveIsReported` and `TestElectionSetThatCrashesWithItsGroupsLeaderIsReported`.
- **More than 256 crashed sets** were undercounted after a leader change. That limit allowed for the longest names, so a list is now limited by the same size instead:
  about 3,400 sets with names of 20 bytes (`TestThousandsOfCrashedSetsAreInherited`). The test of 520 sets on real processes then passed, so the expected failure now uses names of 485 bytes.
- **Cost.** Each follower gets up to 256 leading sessions per second. With 3,400 crashed sets, each copy of the list takes 150 KiB and 0.5 ms.
- **Limits.** An inherited set shows counts but no names. A list of crashed sets has at most 150 KiB (`TestEveryCrashedSetIsCountedAfterALeaderChange`, an expected failure), and a list of leading sessions 256 entries. A sum of the others could not be lowered when they recover, and complete lists would need paging. A takeover inherits only what the owner announced before it was cut off.
- **Tests.** `TestCrashedElectionSetOutlastsItsGroupsLeader`, `TestCrashedElectionSetIsReportedAfterAMoveAndATakeover` and `TestFailedSetIsInheritedUntilItExpiresOrGetsAMember`.
- **Later.** [A record in the table](../lock-table-rebuild.md#election-sets) replaced these lists. A takeover now forgets a crashed set, as it forgets locks.
- **Takeovers again.** The leader sends its crashed records to the other groups every 5 s, and an empty list for a minute after the last. A table from a takeover records those of its source in its first 10 s. The list has 256 entries, as `status` does, and lives in memory, so a replica that restarts after the owner's loss has none. Tests: the scenarios `crashed-set-after-takeover` and `recovered-set-after-takeover`, and `TestCrashedElectionSetIsReportedAfterAMoveAndATakeover`, whose last assertion is that of 0.6.0 again.
