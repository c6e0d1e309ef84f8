# Restoring two returned replicas does not end their wait

- **Status.** Open. No fix was tried.
- **Found by** an independent model-run test of the runbook's restore, in 3 of 3 runs on real processes.
- **Symptom.** Two of three replicas returned with their old disks before the cluster served, and then got step 3. All three stores were new, but `recovery_blocked` stayed until an `attest stopped`.
- **Cause.** Not traced. Probably the running replica keeps the old log's position in `reportedCommitted` and passes it on, so `IsStoreVerified` counts none as a founder.
- **Test.** `TestRepeatedRestoreOfReturnedReplicasNeedsNoAttestation` is the expected failure, in 4 of 20 seeds, and requires that the attestation ends the outage.
  `TestOperatorCommandsHaveTheExpectedOutcome` passes it if the old disks never run.
