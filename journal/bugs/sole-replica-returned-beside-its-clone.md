# A sole replica returned beside its clone

- **Status.** Open.
- **Found by** an independent model-run test of recovery with one clone, on real processes.
- **Symptom.** A sole replica was stopped, and a clone with its hardware ID replaced it after a true attestation. The first machine's service started again, against the runbook, while the clone was behind a split. Both granted.
- **Cause.** An expired marker shows that a store is on its own machine, so it needs no attestation. It does not show that no clone has served since.
- **Fix left to try.** Count an expired marker as none. A sole member would then need an attestation after every stop that outlasts the delegation duration.
- **Test.** `TestSoleReplicaBesideItsCloneGivesOneHolder`, an expected failure.
