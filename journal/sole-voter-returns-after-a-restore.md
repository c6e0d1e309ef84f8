# A sole voter that missed a restore takes the restored cluster's groups

- **Status.** Open. No fix was tried: there was no time left for an independent test of a change to the recovery rules.
- **Found by** an independent model-run test of [the rules for nodes that missed a restore](nodes-that-missed-a-restore.md), on real processes. It predates those rules. Release 0.5.0 was not run.
- **Symptom.** The only voter lost power. The cluster was restored with two more voters, the first was attested as stopped, and the cluster served. That voter then booted with its disk and its old file.
  It led its old log and did not stop. A holder lost its lock, and `status` still had `global_recovery` 50 s later. No overlap or lower token was seen.
- **Cause.** It is a majority of its own voters, so it queries nobody, and never reaches `checkFoundingHash`. The current file still lists it, so it answers the linearizable read by which a node changes logs.
- **Proposed fix.** A node changes logs only for a leader whose voters include a majority of its configured voters.
- **Workaround.** Install the current file before that server starts. It then stops with an error, and the lock stays held.
- **Test.** `TestLockSurvivesTheReturnOfASoleVoterAfterARestore` is the expected failure. `TestRestoredClusterServesAfterTheReturnOfANode` passes the same scenario with the current file.
