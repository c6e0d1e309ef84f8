# `status` advises a restore after a mistaken `init --replica-only`

- **Status.** Open, and a cost of [the advice for nodes that missed a restore](nodes-that-missed-a-restore.md). No fix was tried.
- **Found by** an independent model-run test of that advice, on real processes.
- **Symptom.** Two of three replicas were emptied and initialized, without any restore. `status` said that they await the third, and advised "stop each node that has missed a restore, and repeat the restore there".
  The third had the only copy of the group's log. It takes a file whose replicas differ from the group's founders. Otherwise `status` asks for an attestation.
- **Cause.** `reportBlockedRecovery` gives that advice whenever every awaited node runs.
- **Proposed fix.** If the directory names the awaited replica's log, point to the runbook's steps for a lost majority of disks.
- **Test.** `TestStatusAdvisesNoRestoreAfterAMistakenInit` is the expected failure, in 20 of 20 seeds. `TestOperatorCommandsHaveTheExpectedOutcome` passes it with one such replica.
