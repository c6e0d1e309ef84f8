# 65,536 namespaces

## Problem

The limit was 4,096, and creating the last 96 of them raised the p99 from 2 to 545 ms. Reading the code showed why. Each change cloned the whole global state,
sent the whole directory to every node, logged each group's whole view, rebuilt every gateway's routes and every replica's work list, and returned the whole
directory to the caller, compressed on the router's thread. The global leader also scanned all namespaces several times after each acceptor's report.

All figures are single runs on the five-region development cluster (22 processes, emulated WAN) on three shared cores, unless a line says otherwise.
The changes were measured together: the earlier build cannot hold 20,000 namespaces, and none was timed by itself.

## The directory's structure

| Option | Outcome |
|---|---|
| A persistent B-tree | Reasoned about, not built. An update would be O(log n), but the directory is a protobuf message in the API, in snapshots and in backups, with about 80 readers. |
| **A sorted slice whose entries are shared by pointer** | Chosen. An update copies and compares 8 bytes for each namespace, which is 160 KB for 20,000, and reads only the changed entries. So it is still linear, with a small constant. |

A command that names its namespaces copies only those. Any other command still clones all, and shares the unchanged ones afterwards, so a forgotten
command is slow instead of wrong. The test fixture checks after every command that the previous state is unchanged. At 65,536 namespaces a deletion costs
1.9 ms and 106 allocations (`BenchmarkApplyAtNamespaceLimit`); at 4,096 it had cost 1.25 to 1.47 ms. A few read-only scans remain on that path, which no lock operation uses.

## Deltas

The first design let a delta apply to any directory between its base and its target. That is wrong if the sender has skipped a directory: a namespace can be
changed in it and changed back. So a delta lists its bases, and a receiver at any other position asks again. `TestDeltaGivesTheCurrentDirectoryOrNone` fails without that check.

The upgrade does not wait for gateways, so a voter remembers which nodes' queries lack `accepts_delta`, and pushes the whole directory to those.
An admin reply is a delta from the gateway's directory too, which keeps the meaning of "the resulting directory" for old clients.

## Figures

| | 5 namespaces | 20,000 | 65,536 |
|---|---|---|---|
| Creation with `namespace create`, one command after another | | 20 s | about 13 s for each further 9,100 |
| Idle CPU of a replica with its gateway, mean | 2.5% | 2.6% | 3.7%, 3 s after the creation |
| Idle CPU of the busiest voter | 3.4% | 3.5% | 8.1% then; 2.6% in a later profile |
| `status` | 0.25 s | 0.65 and 1.01 s, soon after the creation | 0.93 to 1.5 s |
| Status page; `/metrics` | | 0.99 s; 49 ms | 0.83 s; 92 ms |
| `backup` | | 1.8 s | 5.5 s |
| Takeover of 4,000 namespaces, against a limit of 21.3 s | | 19.4 s | |
| Drain of 4,000; their failback | | 8.1 s; 7.7 s | |

In `scenario many-namespaces --scale 0.02` the local p99 rose from 11 to 156 ms during the creation. All 22 processes apply each change at the same moment on those three cores,
so that run cannot show whether a server with its own cores is disturbed. Directory updates took about 0.3 s of CPU per server over the whole creation.

## What the runs found

- A restarted voter used 60% of a core for seconds. Snapshots followed the log's size, but an entry of 300 bytes scans the namespaces. A voter now also saves one after 2^24 scanned entries.
- An empty table had 6 KiB of index shards. They are now allocated at the first insertion, and a table costs 2.1 KB. An idle table frees its pages, unless it has a secondary.
- Four concurrent requests of 256 long names exceeded the gateway's limit on operator actions, and retrying starved one of them for 30 s. A request now has at most 8 KiB of names.
  That limit allows about 400 names of 63 characters per second: 20,000 took 52 s.
- A bulk creation that cut each token range as it added the name would give 256 namespaces the share of one in five. All names are now added first.

## What remains

- `renewals-1000` overloaded three cores even at `--scale 0.15`, so there is no profile of it, and the cost of a renewal itself is unchanged.
- A backup reads its pages one after another from the global leader, and pays a WAN round trip for each.
- A replica builds the status of all its tables for each scrape and readiness probe.
