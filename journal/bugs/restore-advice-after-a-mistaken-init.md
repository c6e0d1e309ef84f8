# `status` advises a restore after a mistaken `init --replica-only`

- **Found by** an independent model-run test of that advice, on real processes.
- **Symptom.** Two of three replicas were emptied and initialized, without any restore. `status` said that they await the third, and advised "stop each node that has missed a restore, and repeat the restore there".
  The third had the only copy of the group's log. It takes a file whose replicas differ from the group's founders. Otherwise `status` asks for an attestation.
- **Cause.** `reportBlockedRecovery` gives that advice whenever every awaited node runs.
- **Fix.** `status` advises a restore only during a global recovery whose directory names no log of those nodes. Here it now reports [a lost majority](../one-entry-for-a-blocked-recovery.md).
- **Test.** `TestStatusAdvisesNoRestoreAfterAMistakenInit`.
