# The chart ignored an empty backup file

- **Found by** an independent model-run test of the operator's tools.
- **Symptom.** With a backup of 0 bytes, as after a failed download, the restore succeeded without its namespaces and token floor.
- **Cause.** The chart could not tell that file from its default, `backup: ""`.
- **Fix.** The value has no default, and `initialize=cluster` rejects an empty one.
- **Cost.** A values file for a new cluster must omit `backup: ""`.
- **Test.** `TestHelmRejectsAnEmptyBackup`.
