# Store files that are deleted under a running node

**Found by** an independent model-run test of failures that other systems have had.

**Symptom.** After the data directories of running servers were deleted, they acknowledged grants into unlinked files, and `status` was healthy.

**Cause.** Appends use an open descriptor, and a sync of an unlinked file succeeds.

**Fix.** A sync fails if the file's link count is then 0, which stops the node before the acknowledgement. That misses a deleted snapshot or earlier segment, a renamed
directory and an idle group, so a member also opens each required file once a second. Only "not found" counts: a lack of descriptors must not stop a node.

**Cost.** One `fstat` for each sync.

**Tests.** `TestAppendToADeletedFileFails`, `TestIdleMemberStopsOnceAFileOfItsStoreIsDeleted`.

## Two cases that the first fix got wrong

An independent model-run test of the fix found both.

- Deleting a removed group's subdirectory, just after or before the reload, stopped whole servers. Only an additional group's replica stops now: `TestDeletedStoreOfAnAdditionalGroupStopsOnlyItsReplica`.
- A directory that was swapped for its copy had all the names. The check also tries the directory's lock, which is free only in a copy: `TestDirectoryThatIsReplacedByItsCopyIsDetected`.

A test of that correction found that the stopped replica left `/readyz` at 200. A configured group without a running replica is not ready now: `TestStoppedReplicaOfAnAdditionalGroupIsNotReady`.
