# A rebuilt group blocked another takeover, and `status` hid that

**Found by** an independent model-run test of the runbook's rebuild of a group.

**Symptom.** `status` was healthy after the rebuild. Another region failed 5 s later, and was never taken over. `status` named no blocker.

**Cause.** The other leases' previous terms name the old replicas for one more delegation duration. The new ones have the same names, but cannot confirm an expiry for them. `status` compared only the names.

**Fix.** `status` applies the acceptors' rule. It warns `removal_incomplete` until those terms are retired, lists the risk, and names `no_confirmation` with the rebuilt region.

**Open.** The takeover still waits for the failed region, or for its attestation. The old replicas may run behind the split, and renew that region's lease, so any other rule could give two holders.

**Cost.** `status` is degraded for about 18 s after a rebuild.

**Tests.** `TestRebuiltGroupConfirmsNoExpiryForItsPredecessor`. `TestRebuiltGroupBlocksNoTakeover` is the expected failure.
