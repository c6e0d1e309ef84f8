# A recovery never ended with only a group's replacements

**Found by** an independent model-run test that stopped and attested the restored side of a [group with two leaders](advice-for-two-leaders.md).

**Symptom.** No region served, also after the stopped nodes' tables were deleted.

**Cause.** A group answered a round only once a majority of its recorded voters had joined its history or was fenced. An attested voter did not count, although it did for the global leader.

**Fix.** For the report, a recorded voter counts if it is attested and has answered no fence query for 2 s, or is not in the file. The leader's status lists the others, so `status` prints the attestation.
The recovery has taken the group's tables, so its history then registers without a wait.

**Rejected.** Counting attested voters toward the wait of a new history too. An attestation ends after 40 s, and those nodes may then start a history of their own.

**Cost.** None found.

**Real processes.** With one and with three replicas, a lock was granted about 26 s after each of these: attesting the replacements; attesting the restored replicas, with or without their tables; and
stopping both sides, starting the restored one and deleting the other's tables. `status` named each step. The attested side's return a minute later ended no lock.

**Wrong advice.** Another such test restored only the voters. `status` advised stopping the replacements, although the recorded members were removed and could elect nobody.
It now advises that only if they have a leader, and otherwise their attestation. That ended the recovery with two and with three replicas replaced.

**Tests.** The scenario `recovery-with-only-replacements`, `TestNodeIsStoppedOnlyIfItIsAttestedAndUnresponsive` and `TestGlobalRecoveryAdvisesKeepingTheRecordedMembersUnlessTheyAreStopped`.
