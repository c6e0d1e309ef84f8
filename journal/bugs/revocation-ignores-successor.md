# `election-set revoke --to` let another instance lead

An independent model-run test of electors revoked a term in favor of an instance that was not the standby. The standby took over, and stayed.

The planner names a successor only once it has queued. The revoked work had returned by then, and the clients no longer updated its successor.
They now do until the release. If the successor is still preparing at that time, the standby leads, and the planner then asks it to hand over.
That costs one more handover, and also covers older clients.

Tests: the second vector of `test/conformance/vectors/revoked_elections.yaml`, and `TestOperatorsSuccessorLeadsAfterAnEarlyRelease`.

## A hung successor

A model-run review of that fix asked what follows if the successor never prepares. The standby led, but still counted as the standby, so no other instance was prepared
for its failure. The planner now adds a temporary standby (`TestRevocationInFavorOfAHungSuccessorLeavesAStandby`). The operator's choice stays
until the next `move`, because a hung preparation cannot be distinguished from a long one.
