# A leader change makes a revocation take over one TTL

- **Status.** Open. The manual's bound was raised from one TTL to 1.25. No fix was tried.
- **Found by** an independent model-run test of election sets, on real processes.
- **Symptom.** With a TTL of 10 s, no validation and a leadership transfer, the election passed on after 12.4 s in 16 of 16 sets. Without the transfer it took 8.6 to 9.5 s.
- **Cause.** Validations are not logged. So a new leader [assumes one just before the revocation](revocations-across-leader-changes.md), and waits for a TTL and the clock drift. A shorter wait could give two leaders.
- **Proposed fix.** Log with the revocation whether the grant was validated recently. That needs a new format version, and no validation may be answered between the proposal and the commit.
- **Test.** `TestRevocationTakesOneTTLDespiteALeaderChange` is the expected failure, in 15 of 20 seeds. `TestOperatorCommandsHaveTheExpectedOutcome` passes it without the transfer.
