# The segment log

## Problem

Every grant waits for a log sync, so append latency is part of the floor. The simulator also has to run the production
storage code on a disk that loses unsynced writes. An earlier comparison had put a raw pre-zeroed file 0.17 ms ahead of
the best log library, so we wrote our own log behind a small file system interface.

All figures are from one shared 32-vCPU virtual machine (Linux 6.18, ext4, virtual disk with a write-back cache and no FUA).

## How to write

A throwaway program alternated between the options every 25 appends: three rounds of 500 appends each. Cells are the
range of the three p50 values, in µs.

| Option | 300 B | 4,000 B | 64,000 B | p99 at 4,000 B |
|---|---|---|---|---|
| Growing file, fdatasync | 197-232 | 245-293 | 336-427 | 1,008-1,913 |
| Zeroed in 4 KiB writes, fdatasync | 141-159 | 122-136 | 197-229 | 296-605 |
| **Zeroed in 64 KiB writes, fdatasync** | 139-163 | 116-128 | 149-179 | 228-395 |
| Zeroed in 1 MiB writes, fdatasync | 141-178 | 121-133 | 150-183 | 260-338 |
| Zeroed, O_DSYNC | 138-158 | 120-129 | 158-180 | 238-284 |
| Zeroed, O_DIRECT and O_DSYNC | 136-153 | 113-123 | 141-168 | 231-401 |

- Zeroing halves the median at 4,000 B and cuts p99 by a factor of three or more.
- O_DIRECT gains 0-6%, less than the spread between rounds, and needs aligned buffers and a fallback. We kept buffered
  writes. A disk with FUA could skip the cache flush and change this result; we had none to measure.
- We expected large zeroing writes to slow later small appends, through large page cache folios. They did not. Instead,
  zeroing in 4 KiB writes made later 64,000 B appends about 30% slower.

The finished `Append` has a p50 of 95-148 µs for 4 KiB, the same as the raw system calls, and does not allocate.

## How often a snapshot syncs

4 KiB appends during continuous 64 MiB snapshots, in alternating runs. The second set of three ran under more outside load.

| Sync interval | Append p99, ms | Second set | Slowest append, ms | Snapshot alone, MB/s |
|---|---|---|---|---|
| Once, at the end | 1.0, 3.3, 1.2 | | 30-36 | not measured |
| 1 MiB | 1.2, 2.7, 3.1 | 1.3, 1.2, 6.4 | 8-12 | 660, 645, 404 |
| **256 KiB** | 0.75, 1.0, 0.70 | 0.59, 3.1, 4.2 | 10-18 | 460, 233, 199 |

We started at 1 MiB. 256 KiB had the lower p99 in five of these six pairs, and in all three with 64 KiB appends. It makes
snapshots about half as fast, and usually raised the append median during one by 20-110 µs. We chose it because p99 is
the headline number, but the data is noisy, and we did not compare the two in a whole server. One append of about 10 ms
remains at either interval. We suspect the release of the replaced snapshot's blocks, and have not confirmed it.

## Choices that were reasoned, not measured

- **Torn or corrupt?** One append is one record, and is synced before the next. So if the segment's 64-bit salt occurs
  anywhere after an invalid record, that record was once durable. Seeding only the CRC would need a checksum attempt at each
  offset of a recycled file, with only 32 bits against a false match.
- **The salt comes from the file system interface.** One derived from the sequence number would let a client put it in a
  lock value, and turn a torn write into a reported corruption. Global randomness would break simulation replay.
- **Installing a snapshot is one rename.** The snapshot names the log offset where recovery starts. Creating a new
  segment as well would leave an intermediate state to recover from.
- **Open truncates the tail, then rewrites and syncs the last record.** Two torn writes can add up to one valid record.
  After a failed sync, Linux serves data from the page cache that no later sync will store.
- **Spares start at 1 MiB and grow fourfold,** so a development cluster of 22 nodes does not zero hundreds of MiB at start.

## What testing found

The crash test clones the simulated disk before every operation, cuts its power, and compares recovery with a model. It
also fails one operation in 25.

- 40 seeds passed; 5,000 found a bug. If a snapshot failed and the removal of `snapshot.tmp` failed too, every later
  snapshot failed with "file already exists" until a restart. No data was lost. The file is now removed before each
  snapshot. 1,100 seeds, including the three failures that we had read, passed afterwards.
- We removed 11 safeguards one at a time (each sync, the salt, the rewrite, and so on). The crash test caught 10 within
  40 seeds. It missed the truncation at Open, because random torn writes practically never complete each other. A
  directed test catches that one.

No test has cut the power of a real disk.

## The store by itself

`go test -run '^$' -bench . -benchtime 0.7s ./internal/consensus/storage`, on a shared 32-vCPU AMD EPYC virtual machine with Linux
6.18, ext4 and a virtual disk with a write-back cache. Each cell is the range of three runs.

| Append | p50, ms | p99, ms |
|---|---|---|
| 4 KiB | 0.10-0.15 | 0.32-0.51 |
| 64 KiB | 0.14-0.21 | 0.48-0.74 |
| 4 KiB, no spare segment | 0.24-0.25 | 0.62-1.1 |
| 4 KiB, during continuous 64 MiB snapshots | 0.18-0.32 | 0.59-4.2 |

Snapshots are written at 200-460 MB/s. A new store opens in 1.7-3.2 ms.
