# `member remove --global` failed just after `member add`

**Found by** an independent model-run test of membership changes.

**Symptom.** A script replaced the only full voter. The removal exited with 73, in two of three tries.

**Cause.** `member add` returns once the node votes. The removal is checked against the directory, which records the node a moment later. That rejection had no retry delay.

**Fix.** Every rejection of a voter's removal has a retry delay while a change of the voters is unrecorded, so the command repeats it. That costs nothing.

**Test.** `TestRemovalOfTheLastFullVoterIsRetriedUntilItsSuccessorIsRecorded`.
