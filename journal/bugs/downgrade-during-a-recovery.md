# A recovery never ends after a downgrade of every voter (open)

**Found by** an independent model-run test of the [placeholder for unlisted nodes](unlisted-nodes-during-an-upgrade.md).

**Symptom.** The voters and a group rebooted during an upgrade, while a removed replica ran. The operator stopped it, and reverted the upgrade. No namespace granted a lock in 91 s.

**Cause.** Only an upgraded leader reports the placeholder. Restarted voters of 0.5.0 acknowledge no lease while it is awaited, so groups that kept running can stop too.

**Not fixed.** Release 0.5.0 cannot be changed. A voter could report the placeholder before it stops, but a leader of 0.5.0 would then end the recovery beside the unlisted node, which gives two holders.

**Workaround.** Upgrade one voter again: a grant followed 52 s later. An attestation of the placeholder also ends the recovery, but the runbook omits it, because 0.5.0 does not check that the node has stopped.

**Test.** `TestRecoveryEndsAfterADowngradeOfEveryVoter`, an expected failure.
