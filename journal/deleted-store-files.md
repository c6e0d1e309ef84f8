# Store files that are deleted under a running node

**Found by** an independent model-run test of failures that other systems have had.

**Symptom.** After the data directories of running servers were deleted, they acknowledged grants into unlinked files, and `status` was healthy.

**Cause.** Appends use an open descriptor, and a sync of an unlinked file succeeds.

**Fix.** A sync fails if the file's link count is then 0, which stops the node before the acknowledgement. That misses a deleted snapshot or earlier segment, a renamed
directory and an idle group, so a member also opens each required file once a second. Only "not found" counts: a lack of descriptors must not stop a node.

**Cost.** One `fstat` for each sync.

**Tests.** `TestAppendToADeletedFileFails`, `TestIdleMemberStopsOnceAFileOfItsStoreIsDeleted`.
