# Loopback figures against 578a659

## Problem

At 578a659 the acquire p99 of `hot-peak` was 83 to 128 ms, against 10 to 18 ms at 2c1a8f9. Since then, asynchronous calls [stopped writing inline](steering.md#asynchronous-calls).
Steering, the early probe of waiters and a new flow controller were also added to the same path, and any of them could have cost latency.

Each series below alternated the two builds on one otherwise idle 32-vCPU virtual machine, each build with its own generator. **Host wait** is the time for which
the virtual CPUs together waited for their host during a run, as measured by the host. [The manual](../docs/performance/performance.md#method) has the commands.

## The hot region's peak

No run had a failed request, a lost grant, a Raft election or a safety violation. A run takes about 50 s with its setup.

| Series | Build | Host wait, s | p50, ms | p99, ms | Generator's lag p99, ms | Region's cores | New connections |
|---|---|---|---|---|---|---|---|
| A | 578a659 | 83 | 9.4 | 54 | 45 | 8.2 | 0 |
| A | 325f700 | 588 | 15 | 4,043 | 4,461 | 7.4 | 1,352 |
| A | 578a659 | 298 | 21 | 1,388 | 1,068 | 7.4 | 40 |
| A | 325f700 | 246 | 37 | 483 | 135 | 7.4 | 1,216 |
| A | 578a659 | 315 | 51 | 881 | 513 | 7.0 | 0 |
| A | 325f700 | 272 | 54 | 769 | 340 | 7.5 | 2,095 |
| B | 578a659 | 117 | 11 | 42 | 31 | 8.0 | 0 |
| B | f9a8135 | 69 | 8.0 | 23 | 4.9 | 8.2 | 384 |
| B | 578a659 | 1.8 | 4.1 | 89 | 81 | 8.5 | 0 |
| B | f9a8135 | 0.7 | 3.9 | **12** | 4.2 | 8.6 | 576 |
| B | 578a659 | 7.2 | 4.3 | 91 | 83 | 8.6 | 0 |
| B | f9a8135 | 1.0 | 4.1 | **12** | 4.4 | 8.7 | 576 |

Series A followed the host wait and cannot rank the builds, so it was repeated on a new machine.

The regression is gone, but the p99 is no lower than at 2c1a8f9, and the target of 5 ms is missed. The p99 and the generator's lag fell by the same 77 to 79 ms, while the median
and the servers' CPU stayed. So the gain is in the load process, which fits the change to asynchronous calls. That change was not measured by itself.

The new build opens 5 to 7% of its 8,000 connections again, and 15 to 26% on the overloaded host. Steering is the likely cause; the redirects were not counted.

## Beside ZooKeeper

`make bench-compare`, three rounds. The host wait was 87 s for 578a659 and 90 s for the other two together in the first round, and under 2 s in the others. etcd was not run.

| Measurement | 578a659 | c407b45 | ZooKeeper 3.8.0 | Median against ZooKeeper's best | Target |
|---|---|---|---|---|---|
| Pipelined, thousand operations/s | 1,198; 1,632; 1,774 | 2,251; 2,963; 2,889 | 74, 110, 108 | 26 | 30 |
| Its p99, ms | 62, 46, 43 | 128, 131, 111 | | | |
| Its servers' CPU per operation, µs | 3.3, 2.6, 2.5 | 4.5, 3.5, 3.6 | | | |
| Sparse with p99 <= 10 ms, thousand operations/s | 21, 259, 336 | 39, 283, 259 | 14, 52, 48 | 5.0 | 7.5 |
| Handoffs/s | 735; 945; 1,009 | 791; 990; 1,007 | 553, 604, 575 | 1.6 | 2.5 |

All three targets are missed. Sparse throughput and handoffs did not change beyond the variation between runs, and the best sparse run is the old build's.

The pipelined loads differ. 578a659 has one group, namespace and identity. c407b45 has three groups, 64 namespaces, four identities and a deeper pipeline.
It uses 10.3 of the 12 cores instead of 4.3. [Several groups per server](several-groups-per-server.md#throughput) separates those effects.

The sparse search never returns above a rate that has failed. In the first round, c407b45 had p99s of 37 and 10.05 ms at 100,000 operations/s, so its result is a seventh of the others.

## Election sets

This section and the next ran only 8023afe. Each of three rounds took about 160 s, with host waits of 183, 311 and 175 s. No grant was lost, and the checker found no violation.
The first two columns are from [an earlier alternating series](bad-electors.md#measurements), on another machine.

| `election-set` | 578a659 | 33e3a0c | 8023afe |
|---|---|---|---|
| Until within 10% of even, s | 0.4 to 0.5 | 6.5 to 6.6 | 6.6, 6.7, 7.0 |
| Handovers per election | 1.97 | 1.97 to 1.99 | 1.98, 2.00, 1.97 |
| Most handovers of one election | 20 | 5, 5, 6 | 3, 3, 3 |
| Time unserved, p99, ms | 5.9 to 6.9 | 8.1, 8.4, 29 | 34, 14, 11 |
| Plain acquire p99 meanwhile, ms | 5.8 to 6.1 | 11 to 15 | 14, 12, 13 |

The limit of 4 handovers is met. Balancing and both latencies are slower than at 578a659.

## Slow machines

At 90,000 operations/s, one server was stopped for 75 ms of every 100, for 15 s. No request failed. `slow-leader` had one Raft election in each run, and `slow-gateway` none.

| Scenario | p99 before, ms | p99 of each second of the fault, ms | p99 after 5 s, ms | New connections, with 4,000 clients |
|---|---|---|---|---|
| `slow-gateway` | 12 | 172 279 295 295 721 492 254 213 221 262 164 188 164 106 94 | 262 | 2,287 |
| | 31 | 164 205 311 295 311 377 360 295 311 197 111 41 31 43 27 | 295 | 2,390 |
| | 9.7 | 180 279 442 180 180 98 45 14 9 5 6 6 12 7 9 | 35 | 2,108 |
| `slow-leader` | 10 | 311 508 590 180 98 57 10 13 12 9 11 11 10 29 10 | 13 | 1,657 |
| | 10 | 197 754 1114 524 213 90 172 360 279 106 172 311 360 82 14 | 279 | 1,980 |
| | 9.7 | 188 279 188 90 82 12 10 12 15 14 23 17 14 18 25 | 19 | 1,184 |

The target, 1.5 times the earlier p99 within 5 s, was met in one run of six. In one run at a tenth of this load, a slow gateway's clients had recovered after 4 s. The cause of the delay was not
established: the server logs were not kept, so late detection, a slow evacuation and the host wait cannot be told apart.
[It was found later](steering.md#a-gateway-under-a-cpu-quota).

## The finished build

9bc3a62b against 578a659, alternately, each with its own generator. Nearly all of the release's p99 is its load process's lag.

| | 578a659 | 9bc3a62b |
|---|---|---|
| `hot-peak` p99, ms | 68, 112, 83 | 9.7, 19.2, 9.4 |
| Its host wait, s | 33, 3, 10 | 1, 45, 1 |
| `mass-expiry`: slowest regrant, ms | 87, 95, 88 | 75, 84, 88 |
| Other traffic's p99 meanwhile, ms | 86, 53, 107 | 18, 17, 23 |

**The sparse median is 0.5 to 0.7 ms above the release's.** I suspected the leader's [wait for its own log write](light-load.md#mixed-traffic), and set `maxSyncWait` to 0. At 100,000 operations/s the medians were
4.8, 2.24 and 2.37 ms with the wait, and 13, 2.27 and 6.8 without. The quiet runs are equal, so the cause is still unknown. That host waited 37 to 587 s a run, and `hot-peak` had p99s of
2,008, 109 and 100 ms with the wait and 4,493, 184 and 66 without.

The manual's other loopback rows were then measured once each. In `paths`, `handoff-idle`, `move` and `mass-expiry-large-holder`, two of the 32 CPUs ran tests. Two results were surprises:

- **4 KiB values fell from 32,000 to 2,800 cycles/s.** a85943e had 4,400. A second identity now acquires a lock just before each path, that throttles bulk requests for 1 s, and a path lasted 1 s.
  With phases of 2 s it is 27,000, and they are the default now. The throttled rate is real for a bulk client beside an active neighbor.
- **`overload` had a goodput of 12%, against 79% with an earlier build,** on 4.9 of 12 cores, and rejections took 2.7 s at p99. Other traffic kept a p99 of 14 ms. The same throttle is the probable cause. It was not diagnosed.
