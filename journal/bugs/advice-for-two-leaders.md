# The advice for a group with two leaders did not end the outage

**Found by** an independent model-run test of the [wait for unlisted nodes](forgotten-unlisted-nodes.md), and a rerun that followed the advice.

**Symptom.** A restored replica and its replacement both led their group, and nothing served. `status` advised stopping and attesting the removed replica.
After that, nothing was granted for 146 s, in 3 of 3 runs.

**Cause.** The restored global log records the restored replica as the group's member. A leader without a majority of the recorded members sends no recovery report,
so the advice stopped the only replica that could end the recovery.

**Fix.** `status` and the runbook advise stopping and attesting the replacements. On real processes, a lock was granted 26 s after the attestation. No recovery rule changed.

**Cost.** The outage still needs an operator, and the group returns to its earlier members, without locks.

**Test.** `TestGlobalRecoveryAdvisesKeepingTheRecordedMembersUnlessTheyAreStopped`. Stopping the restored replicas [now ends the outage too](recovery-with-only-replacements.md).
