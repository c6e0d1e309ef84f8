# An attestation expired between two rounds

An independent model-run test of recovery ran `attest stopped` after a power failure, and `attest destroyed` over 40 s later. Nothing served until it repeated the first command.

The second command ended the verifying round. The fencing round then needed another report from each group, and the attestation had expired.

A replica that was attested when its group's report was accepted now counts as fenced in the next round too. That quorum has ended every earlier history, and a frozen log registers no new one.

A longer lifetime was rejected. Without an accepted quorum, the node can return and rejoin the old history: `FENCE_KEPT` in `spec/fence.pml` gives the counterexample.

Tests: the scenario `expired-attestation`, and `TestExpiredAttestationCountsOnlyAfterAFencingQuorumOfTheSameRecovery`.
