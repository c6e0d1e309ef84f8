# One false attestation gives two holders during a global recovery

- **Status.** Fixed. It was a cost of [the rule for a replacement that has yielded](late-stop-of-a-restored-replica.md).
- **Found by** an independent model-run test of that rule, on real processes.
- **Symptom.** A replaced replica returned from an old image, and yielded to its replacement. That one was cut off, the voter rebooted, and the operator attested it as stopped. The old replica granted a held lock 30 s later.
- **Cause.** `isPreferredLeaderStopped` let the attestation override the configured majority. A global recovery accepts the same attestation for the recorded voters.
- **Fix.** That function is removed, so no attestation replaces a majority of the configured nodes. No local rule separates this case from a replacement whose restored replicas have really stopped.
- **Cost.** After stopping those replicas, the operator must also delete their tables and reload, as `status` and the manual already advise. The scenarios `late-stop-of-restored-replica` and `recovery-with-only-replacements` now take that step.
- **Test.** The scenario `false-attestation-in-recovery`, which gave two holders in 20 of 20 seeds, and `TestYieldedMemberResumesOnlyOnceItsPreferredLeaderIsDeleted`.
