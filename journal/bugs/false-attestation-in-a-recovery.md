# One false attestation gives two holders during a global recovery

- **Status.** Open, and a cost of [the rule for a replacement that has yielded](late-stop-of-a-restored-replica.md). The guarantees assume true attestations, but this mistake used to be harmless.
- **Found by** an independent model-run test of that rule, on real processes.
- **Symptom.** A replaced replica returned from an old image, and yielded to its replacement. That one was cut off, the voter rebooted, and the operator attested it as stopped. The old replica granted a held lock 30 s later.
- **Cause.** `isPreferredLeaderStopped` lets the attestation override the configured majority. A global recovery accepts the same attestation for the recorded voters.
- **Options.** No local rule separates this case from a replacement whose restored replicas have really stopped. With `isPreferredLeaderStopped` always false, none of 20 seeds has two holders,
  but that replacement then waits until the stopped nodes' tables are deleted. That change was tried only against this scenario.
- **Test.** `TestFalseAttestationOverridesNoMajorityInAGlobalRecovery` is the expected failure, in 20 of 20 seeds. `TestOperatorCommandsHaveTheExpectedOutcome` passes it without the reboot.
