# Two procedures of the runbook could not be completed

Independent model-run tests of membership changes and restores found both.

**Rebuilding a group whose nodes are voters.** The attestation was rejected while a replica answered, and had no global leader once they were stopped.
A replica with no log entry and no leader no longer blocks a group's attestation, so the runbook empties the replicas one at a time.
Test: `TestOnlyGroupIsRebuiltWhileItsNodesRunAsVoters`. One of the two reproductions follows the earlier steps, and was rerun with the new first step.

**Removing a region.** A `[[namespace]]` table that named it made the file invalid, so reloads were ignored and no node could restart.
Those references are now checked only by an `init` that creates the namespaces, so `certs init` no longer reports a misspelled one.
Test: `TestOnlyTheCreationOfNamespacesNeedsTheirGroups`.
