# A restore lost a drain and a home region

**Found by** an independent model-run test of backup and restore.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A drained region owned its namespaces again after a restore | The groups came from the configuration file alone | The regions that the backup drains stay drained, unless no other region remains | `TestRestoreKeepsADrainUnlessNoOtherRegionRemains` |
| A `pinned` namespace moved to another region for good, because its group was removed after the backup | A missing group left the home empty | The least loaded group of the saved group's region becomes the home | `TestRestoreKeepsTheRegionOfARemovedHomeGroup` |
