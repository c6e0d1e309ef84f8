# A move to a 0.5.0 group after a restore gave two holders

An independent model-run test restored the voters during an upgrade, and moved a namespace to a group that still ran 0.5.0. A holder with a TTL of 1 s overlapped its successor for 1 s.

The source took global format version 4 as proof that the destination waits 3 s. But `init` starts a log at that version, whatever the groups run.
The destination now reports its own format version with each acknowledged chunk, and the source relies only on that.

The conditional deletion made the same assumption, so the replicas of a mixed group could diverge. It now needs regional version 5, and an upgraded leader postpones the freeze until then.
A leader that runs 0.5.0 still deletes as that release does.

Tests: `TestNextOwnerOutlastsRenewalsAfterTheOwnershipRelease` and `TestConditionalDeletionWaitsForItsFormatVersion`.
