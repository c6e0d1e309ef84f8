# Restoring two returned replicas does not end their wait

- **Found by** an independent model-run test of the runbook's restore, in 3 of 3 runs on real processes.
- **Symptom.** Two of three replicas returned with their old disks before the cluster served, and then got step 3. All three stores were new, but `recovery_blocked` stayed until an `attest stopped`.
- **Cause.** Not traced. Probably the running replica keeps the old log's position in `reportedCommitted` and passes it on, so `IsStoreVerified` counts none as a founder.
- **Fix.** That guess was right. See [the rule for replaced stores](../replaced-stores.md).
- **Test.** `TestRepeatedRestoreOfReturnedReplicasNeedsNoAttestation`, which failed in 4 of 20 seeds.
