# A restore that omits members of the backup

**Found by** an independent model-run test of backup and restore.

**Symptom.** The runbook told the operator to delete the nodes that will not return. If two of a group's three replicas were only cut off, the third
founded a group of one under the same name, and a `pinned` lock had two holders for as long as the split lasted. If two of three voters were deleted and
booted later, two global logs each completed a recovery: two holders with every link up, or an outage with no end.

**Cause.** Deleting a `[[node]]` table acted as an attestation that nobody had made. The backup lists the members, but `init` kept only the groups' names.

**Fix.** `init --from-backup` rejects a file that omits any voter of the backup, or any member of a group that the file keeps, unless `--destroyed` names it.
A group that is omitted entirely was already awaited.

**Rejected.** Checking only for an omitted majority: if the backup lists a, b and c, and d and e joined later, omitting c, d and e would pass.

**Cost.** A restore with fewer nodes needs one more flag. `init` runs offline, so it cannot check that the flag is true.

**Test.** `TestInitRejectsOmittedMembersUnlessDestroyed`. The original scripts now stop at the rejection.
