# A rejected `upgrade finish` took effect

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A witness was killed while the command ran. It exited with 73 and "the upgrade cannot finish", but the groups had raised their formats, so no replica started with the previous release.

**Cause.** Each poll checked the precondition again, also after the command had sent `FinishUpgrade`.

**Fix.** From its first `FinishUpgrade` on, the command waits for the member, and says that no node can go back.

**Test.** `TestUpgradeFinishIsNotRejectedAfterItHasStarted`
