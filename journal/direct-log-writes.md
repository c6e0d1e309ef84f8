# Direct log writes, and a check that cost a disk write

## Problem

Under the peak load a log sync took about 650 µs. A prototype with one `O_DIRECT` and `O_DSYNC` write took 480 µs, although
[an earlier comparison](segment-log.md) had found almost no difference between the two.

## Wrong guess: the page cache was the cost

The prototype had also skipped the `fstat` with which each sync checks that its file still exists. A C program alternated the four
combinations every 50 appends of 12 KiB, on a busy machine with ext4 without a journal, and a virtual disk with a write-back cache and no FUA.

| Write; check | p50 in three runs, µs | Waits for the disk per append |
|---|---|---|
| Buffered; `fstat` | 370, 309, 307 | 3.0 |
| Direct; `fstat` | 378, 301, 308 | 3.0 |
| Buffered; `statx` for the link count | 264, 214, 212 | 2.1 to 2.2 |
| **Direct; `statx` for the link count** | 231, 201, 215 | 2.1 to 2.2 |

Since Linux 6.13, a query of a file's times makes the next write store a fine-grained time (`fill_mg_cmtime` in `fs/stat.c`). So every
append dirtied the inode, which `ext4_fsync_nojournal` then wrote. `statx` without the times in its mask does not do that. The
remaining 0.1 to 0.2 waits are the ordinary update, once per timer tick. With a journal, `fdatasync` does not wait for the times, so this gain is smaller there; we had no such disk.

## What the direct write assumes

| Assumption | Source |
|---|---|
| `RWF_DSYNC` makes the range durable before the call returns, by FUA if the disk has it, and otherwise by the same sync as `fdatasync` | `readv(2)`; `iomap_dio_complete` and `iomap_dio_can_use_fua` in `fs/iomap/direct-io.c` |
| That holds for ext4 and XFS. Other file systems keep the buffered write, since we have not read their direct paths | |
| A misaligned or unsupported direct write fails with `EINVAL`, or is buffered | `open(2)`. We then write the whole range again, buffered, and sync it |
| A direct write drops the cached pages of its range, so a restart reads what was written | `iomap_dio_complete`. Should that ever fail, the marker detects the missing records |
| Rewriting a block with the same leading bytes cannot damage them | The buffered write rewrote the same 4 KiB page |

## Wrong guess: every kernel keeps that promise

The first assumption was checked against one current kernel. Released kernels have broken it for direct writes that extend a file or allocate a block:

| Fix in Linux | What a power loss could undo after the call had returned |
|---|---|
| `91562895f803`, in 6.7 | The new size of a file on ext4 |
| `6b65028e2b51`, in 6.17 | A write to a newly allocated extent, on a disk with FUA or without a write-back cache |
| `0929d8580071`, in 4.20 | A write to an unwritten extent, on a disk with FUA |

The log extends its file from each start until a spare segment is ready, which is when members vote, and whenever a spare is late. A lost record would look like a torn one,
so a member would forget an acknowledged entry or vote without noticing. Such writes are now buffered and followed by `fdatasync`. They needed a metadata write anyway.
An overwrite pays one `lseek` for the size. A list of kernel versions was rejected, because distributions backport both the bugs and the fixes. We ran none of those kernels.

## Options

| Option | Verdict |
|---|---|
| Pad each record to a block, so that no block is rewritten | Rejected: a new format, and up to 40 times the log size for a lone client |
| A second descriptor through `/proc/self/fd`, as in the prototype | `fcntl` switches `O_DIRECT` on the one descriptor instead |
| Keep the partial block in package `vfs` | It is in package `storage`, so that the crash test and the simulator run that code on the simulated disk |
| Several writes in flight | Not built. Recovery tells a torn write from corruption only because each record follows a durable one, and two writes would share a block |

The crash test now runs with blocks of 1, 512 and 4,096 bytes. No test has cut the power of a real disk, and we had no disk with FUA, on which an append should be one command instead of two.

## On a whole server

The variants alternated every second in one run of `hot-peak`, in which the host withheld 11 s. [The handoffs](deferred-waiters.md#results) are three separate runs.

| Write; check | A follower's mean sync, µs | Acquire p50, ms | Handoffs/s |
|---|---|---|---|
| Buffered; `fstat` | 664 | 4.65 | 857, 881, 983 |
| Buffered; `statx` | 564 | 4.50 | 995, 970, 1,009 |
| **Direct; `statx`** | 554 | 4.36 | 945, 1,001, 962 |

**On this disk the direct write by itself gains nothing that exceeds the noise.** It stays for disks with FUA, where its gain is reasoned and not measured.
