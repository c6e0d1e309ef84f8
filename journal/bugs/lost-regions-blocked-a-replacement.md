# Two lost regions blocked the replacement of a node

- **Found by** an independent model-run test of the operator's commands.
- **Symptom.** With two of five regions down, `node replace` in a third waited until its timeout, and a second replica of that group could not be removed.
- **Cause.** A lease makes one change of terms at a time. The lost groups' `any-peer` leases could never retire their previous terms, because the two regions might still renew each other.
- **Fix.** From global format 6, such a lease advances: once every set that differs has left the previous terms, each remaining quorum of those is one of the current terms. So the current terms become the previous ones of a new epoch. `spec/advance.pml` is the model.
- **Rejected.** A retirement on the same evidence: a rebuilt voter takes a retirement as proof that its predecessor renews nothing. Letting the command ignore those leases: the second removal would still be rejected, and the takeover would need the replaced node.
- **Test.** The scenario `replacement-with-two-regions-lost`, which failed in 3 of 3 seeds, and `TestTermsAdvanceOnlyIfTheyCoverThePreviousOnes`. They replace an expected failure that gave the command's planner a fixed directory, whose state no longer lasts.
