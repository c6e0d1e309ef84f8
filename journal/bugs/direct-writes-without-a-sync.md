# A direct write could go unsynced

- **Found by** a model-run reading of the kernel's source. It was not reproduced, because no 9p mount was available.
- **Symptom.** A power loss of the host could lose acknowledged entries of a node whose data directory is on 9p.
- **Cause.** An append was one `pwritev2` with `RWF_DSYNC` wherever `statfs` reported ext4 or XFS. 9p can pass on the type of its server's file system, and its direct writes can ignore that flag.
- **Fix.** Every append ends with `fdatasync`, so durability depends on neither the reported type nor the flag. The special case for writes that extend a file is gone too.
- **Test.** `TestDirectWriteEndsWithASync` makes `fdatasync` fail, and expects the error.
- **Cost.** `fdatasync` replaces the `lseek` of each append, so the number of system calls is unchanged. A disk with forced unit access needs two commands instead of one.
  [That gain](../direct-log-writes.md) had never been measured.
