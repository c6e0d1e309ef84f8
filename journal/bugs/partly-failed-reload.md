# A reload that was applied, but logged as ignored

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One reload changed an access rule and added a group whose store could not be opened. The node logged `ignored a signal`, but the rule applied.

**Cause.** `Reload` returned the error of its last step, after the earlier steps had taken effect.

**Fix.** The file is valid, so it applies. The node logs that, with the replica that did not start. `Reload` returns an error only before its first change.

**Rejected.** Opening the store first and rejecting the file: one unmounted volume would then block the removal of an identity's rights.

**Test.** `TestAppliedReloadIsNotReportedAsRejected`.
