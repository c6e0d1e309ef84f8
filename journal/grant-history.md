# A history of grants that costs the loop one append

## Problem

Nobody could answer who held a lock at 10:02. Recording all of `hot-peak`, 90,000 grants per second, may add 15% to the servers' CPU and p99,
and one lock's last hour, among 324 million grants, must read in 1 s. The [design](../docs/design/grant-history.md) has the result.

## Options

Only the chosen options were built. The others were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| Where the records live | In a file beside each replica | In the replicated state: snapshots and moves would carry gigabytes. At the leader alone: each election would leave a gap |
| How a gap is known | Blocks name ranges of table revisions, and a gap is a missing range | A record for each failure, which is wrong as soon as one failure is forgotten |
| Moves | The destination fetches afterward, like any replica that lacks a range | Sending the history with the table, so that the move waits for it |
| Keys | One for about 512 grants, divided by the hash of the name | One per grant: 90,000 random inserts per second. Unindexed blocks: an hour is 7.5 GB to scan |
| Library | bbolt, since keys arrive in order, and values are large | Pebble, whose log and compactions would write each byte again, on the disk of the Raft log |
| Time | The leader's wall clock, in each entry | Each replica's own clock, which a replay falsifies. The log's clock, which runs slow by the drift bound |

## Measurements

`BenchmarkBusySecond`, on three shared cores, with the file in the page cache:

| Figure | Value |
|---|---|
| Storing one second of the peak, with its sync | 36 ms |
| Disk | 23 bytes per grant |
| One lock's 812 grants in 15 minutes of the peak | 62 ms. An hour was not measured, and would take about 0.25 s |
| Listing every grant of a busy namespace, on a loaded machine | 20,000 per second while a page sorted its whole segment, and 54,000 with only its own events |

A page still decodes its whole segment, so one follower cannot keep up with a whole namespace at the peak. A cache of the last segment would be the next step.

`hot-peak` on 32 cores, three runs each, on a noisy host. **These runs recorded only the busiest of four namespaces, about half of the grants.**

| | Without | With |
|---|---|---|
| p50, ms | 8.8, 3.26, 3.68 | 4.44, 3.35, 3.19 |
| p99, ms | 23.5, 8.9, 8.98 | 12.56, 10.16, 7.38 |
| Cores of the hot region | 6.37, 7.59, 7.77 | 7.24, 7.62, 7.81 |
| Greatest RSS, MiB | 397, 366, 386 | 421, 435, 427 |

The differences in CPU and latency are below the noise. `hot-peak-history` now records all four, and checks the number of recorded grants.

## What went wrong

- A block without events was final without a lease. After a restore from old disks, a new session raised the revision, and that block then claimed the time of the lost entries.
  Every block now needs the lease.
- Each read closed a block. Ten followers would have made 40 segments per second, and an hour's read takes time for each. A read now waits up to 0.2 s for a busy block.
- The first scenario enabled the history for the namespace with the region's name, and nothing checked how many grants that had.
