# Figures before 0.7.0

The performance page had these figures until 0.7.0 was measured. They are from 0.5.0 and from builds between 0.6.0 and 0.7.0, and include loads that were not repeated.

## Method

Meridian runs with mutual TLS, authorization, fsync and default settings, and every run's answers are [checked](../docs/performance/benchmarks.md#checks).
An acquire and a release each count as one operation. Latency is open loop, from the scheduled send time, and pooled over all clients.
A name in `code` is a [scenario](../docs/performance/benchmarks.md#scenarios): run it with `bin/meridian-bench scenario NAME`.

The **peak load** is 300,000 operations/s, with bursts at four times that rate, from 40,000 connections with 200,000 sessions, 2 million held locks and
12,000 elections. The **hot region** has 60% of its operations, a fifth of the rest, and four client identities.

| Setup | Machines |
|---|---|
| Fleet | The hot region on virtual machines: 13 servers of 4 cores, and 195 one-core machines that run [`meridian-bench load`](../docs/performance/benchmarks.md#many-workers). Runs without faults last 20 s, and alternate with those of 0.4.0 |
| Peak | The peak load on 999 virtual machines in five regions 80 to 250 ms apart, created by `init`. The hot region has 13 servers of 4 cores and each other has 5, with five replicas and three voters |
| Regions | Five regions of virtual machines, each with three replicas of 4 cores. Gateways and load workers have 3 cores |
| Scale-out | One site of virtual machines. Each group adds 3 replicas and 2 gateways of 4 cores. Clients are pipelined, in a closed loop |
| Growth | One site of virtual machines that [grows under load](../docs/performance/benchmarks.md#growth-under-load) to 16 groups on 12 servers of 7 cores, with 20 gateways of 2 cores. There are 60 pipelined connections. One run, in which the hosts withheld 15% of the CPU |
| Loopback | One otherwise idle 32-vCPU virtual machine with one disk. A region is three servers of 4 cores: `taskset -c 17-31 bin/meridian-bench scenario NAME --hot-cpus 0-11 --other-cpus 12-16` |
| Compare | That machine with `make bench-compare`, which alternates Meridian with [tuned](../docs/performance/benchmarks.md#comparison-with-etcd-and-zookeeper) ZooKeeper 3.8.0 and etcd 3.7.5. They have no TLS. A ratio divides Meridian's median run by the best run of the better peer |
| Shared | A few cores of a machine that other jobs keep busy. Its figures are upper bounds on latency |

All processors are AMD EPYC. **The virtual machines' network is tunnelled in user space.** A round trip within a site takes 2 ms when idle, and 3 to 5 ms with a p99 of up to 21 ms under
the fleet's load. A machine saturates at 35,000 to 100,000 packets/s. A real network should be faster and need fewer gateways.

**Latency needs dedicated CPUs.** On a host that withheld 2 to 10% of the CPU time, the p99 of `hot-peak` was 0.1 to 2 s.

## Figures

### Against 0.6.0

These are alternating runs in the Loopback setup. In a run marked \*, the host withheld over 40 s of CPU time, and otherwise at most 28 s.
**A load marked † was measured on an earlier unreleased build,** and a figure of 0.6.0 marked so is from another series.

| Load | Measurement | Unreleased | 0.6.0 | Target |
|---|---|---|---|---|
| `hot-peak` | Local p99, ms | 6.2, 9.3, 15\*, 18\*, 19\*, 534\* | 10.3, 11.1, 11.1, 14\*, 24\*, 29\* | Half: **missed** |
| | Local p50, ms | 2.8, 3.5, 4.5\*, 5.2\*, 5.3\*, 7.0\* | 4.5, 4.6, 4.7, 6.5\*, 9.3\*, 11\* | 0.55x: **missed** |
| | Local p99.9, ms | 8.6, 13, 22\*, 26\*, 30\*, 782\* | 15, 16, 17, 20\*, 38\*, 45\* | No worse: **missed in some runs** |
| | Server cores on a quiet host; greatest RSS, MiB | 7.6 to 7.8; 368 to 455 | 8.2 to 8.3; 266 to 292 | 0.75x the cores: **missed** |
| The hot region, in the [Fleet setup](where-the-time-goes.md) with five replicas | Local p50; p99, ms | 16 to 17; 38 to 41 | 25; 56, and on noisier hosts 40; 111 and 50; 147 | Half the p99: **missed** |
| Pipelined, one namespace | Thousand operations/s | 1,307; 1,470; and 1,203 to 1,367\* | 1,492 to 1,540; and 1,321 to 1,540\* | 1.3x: **missed, and about a tenth slower** |
| One lock with 1,000 waiters | Handoffs/s | 1,029 to 1,150 | 689 to 849 | About 1.8x: **missed** |
| `leader-kill` | Slowest acquire, ms | 221 to 262 | 754 to 1,114† | 250: **missed in two of nine** |
| `leader-freeze`† | The same | 393 to 492 | 754 to 1,016 | 400: **missed** |
| `planned-restart`† | The same | 55 to 98 | 39 to 90 | 50: **missed** |
| `overload`† | Goodput | 50, 51\*, 63%\* | 12 to 59%† | 80%: **missed** |
| | Rejection p99, ms | 83, 293\*, 861\* | About 2,400† | 100: **missed** |
| | Other traffic's p99, ms | 35, 47\*, 61\* | 18, 23, 213† | About 10: **missed** |
| `noisy-neighbor`† | Other traffic's p99 beside a flood of acquires, ms | 17, 28\*, 45\* | 9 to 17† | The same: **missed** |
| `many-namespaces`†, at a tenth of the load | Creation of 20,000, s; `status`, s | 20; 0.4 to 0.5 | At most 4,096 | 60; 1 |
| | Local p99 before and during the creation, ms | 3.8 to 4.6; 5.6 to 7.2 | | Twice |
| `hot-peak-history`† | Local p99, ms; server cores | 8.4, 13\*, 16\*; 7.3 to 7.9. Without a history 8.1, 8.4, 13\*; 7.5 to 7.8 | No history | 15% more: within the noise |
| The peak load on 255 virtual machines†, one run | Local p50; p99 in the hot region, ms | 20; 50 | | 30: **missed** |
| | Slowest acquire after a leader is killed, ms | 690 | | 250: **missed** |
| | Until the last of 12,000 `fast` elections has a leader, s | 5.2. All 9,593 leaders in other regions kept their terms | No `fast` policy | 5.5 |

Five more runs of `hot-peak` on a quiet host, without 0.6.0 beside them, had a p50 of 3.0 to 3.3 ms and a p99 of 6.6 to 9.4. Their p99.9 was 10 to 12 ms, and once 70 for an unknown reason.
One machine cannot carry the whole peak load, so run `fast-takeover` there with `--load-flag=--scale=0.3`.

### During the last changes

Single runs on the loopback setup at 5105b0b3. The host withheld up to 5% of the CPU time in the first two.

| Scenario | Result |
|---|---|
| `election-set` | Within 10% of even in 6.6 s; 1.92 handovers per election and at most 4; unserved for 14 ms at p99 |
| `holder-crash` | From SIGKILL to the successor's token, p99: 7.6, 15.9 and 15.6 ms for TTLs of 4, 10 and 15 s |
| `election-set-crashes` | Unserved at p99: 8.7 ms for one instance, and 69 for 79 of 99 |
| `region-loss --scale 0.3` | Takeover in 19.2 s, with the other regions' p99 unchanged |
| `many-namespaces-peak` | 20,000 created in 19.9 s; then p50 2.8 and p99 6.5 ms |
| `slow-leader`; `slow-gateway` | p99 after 5 s: 10.2 ms against 9.7; 9.7 against 6.4 |

At 54ea7f5d, on a host that withheld 12% of the CPU time, `overload` had a goodput of 58% and a rejection p99 of 1,451 ms; 0.6.0 had 22% and 2,611 ms on a quieter one.

### Other measurements

These figures are from 0.5.0.

A result lists every run of its series, or their range. In a run marked \*, the virtual CPUs waited for their host for 2 to 6% of the time.
**A setup marked † was measured on an earlier build, and not repeated on this one.**

| Load | Setup | Measurement | Result | Target |
|---|---|---|---|---|
| **Acquire latency** | | | | |
| Hot region, 3 replicas | Fleet | Local p99, ms | 30, 37, 38. With 0.4.0: 156, 91, 100 | 45: met; 1/8 of 0.4.0: **missed** |
| Hot region, 5 replicas | Fleet | Local p99, ms | 49, 48, 48. With 0.4.0: 238, 220, 188 | 45, and 1/8: **missed** |
| That, through host agents | Fleet | Local p99, ms | 38, 37, 42. With 0.4.0: 60, 34, 36 | 30, and 1/2: **missed** |
| One client, with no other load | Fleet | p50; p99, ms | 7.8; 16 | |
| Peak load, with a mass expiry | Peak † | Local p50; local p99; remote p99, ms | 28; 74; 279 | Remote: one round trip + the local p99 |
| Peak load, with packet loss and a region cut off | Peak † | The same | 25; 50; 275 | The same |
| Sparse: 100,000 operations/s without bursts | Compare | p99, ms | 6.5\*, 6.8, 6.5 | |
| Sparse: 200,000 operations/s without bursts | Compare | p99, ms | 10.3\*, 8.7, 6.1 | |
| **Throughput** | | | | |
| Pipelined: 64 uneven namespaces, three groups | Compare | Thousand operations/s | 2,468\*; 2,710; 3,102. ZooKeeper: 92, 90, 97. With 0.4.0 and one identity: 798, 886, 866 | 30x: **missed**, 28x |
| Pipelined: one namespace | Compare | The same | 1,257\*; 1,398; 1,451. ZooKeeper: 88, 98, 101. With 0.4.0 and one identity: 1,454; 1,330; 1,296 | |
| Sparse: 8,000 connections | Compare | Thousand operations/s with p99 <= 10 ms | 168\*, 238, 259. ZooKeeper: 38\*, 44, 44 | 7.5x: **missed**, 5.5x |
| One lock with 1,000 waiters | Compare † | Handoffs/s | 791\*; 990; 1,007. ZooKeeper: 553\*, 604, 575 | 2.5x: **missed**, 1.6x |
| Those three on etcd, on a busier host | Compare † | The same, best run | 36; 8.7; 124 | |
| 1, 2, 4 and 8 groups | Scale-out † | Thousand operations/s, median of three | 513; 1,116; 2,383; 4,793 | |
| 2 million sessions and 20 million locks, placed automatically | Growth | Thousand operations/s; p50; p99, ms | 3,000; 37; 205 | 3,000; a p99 of 50: **missed** |
| | Growth | p99 while the servers double for the first; second time, ms | 3,932, with 1,050 rejections; 205 | 50: **missed** |
| **CPU and memory** | | | | |
| `mixed` | Loopback, with no CPU lists. The host withheld about a third of the CPU in the first two runs | Server CPU per lock operation, µs; local p99, ms | 343, 250, 431; 55, 147, 12 | 200; 10: **missed** |
| `renewals` | Shared, 12 cores | Cores per region: steady; synchronized | 0.37; 0.31 | 0.25: **missed** |
| | Shared, 12 cores | Log bytes: steady; synchronized; after a gateway is killed | 0; 0; 0 | 0 |
| `renewals-1000` | Loopback. The host withheld a third of the CPU, and the run ended after this phase | Cores per region, steady | 0.62 | 0.25: **missed** |
| `meridian dev` with no client | Shared | Cores of all 22 servers | 0.29, 0.27, 0.34 | |
| 400,000 locks | Compare † | RSS of a server, MiB | 105, 106, 106. etcd: 307 to 321. ZooKeeper: 563 to 568 | A third of the peer's: **missed** |
| **Failures** | | | | |
| Leader killed; frozen, with 5 replicas | Fleet | Slowest acquire, ms | 229, 253, 221; 409, 491, 510 | 500: **missed once** |
| Gateway killed; frozen | Fleet | Slowest acquire, ms | 442, 491, 327; 376, 507, 491 | 500: **missed once** |
| Planned restart of the leader | Fleet | Slowest acquire, ms | 90, 55, 98 | 100 |
| The leader has 40 ms of delay; 80 ms; 12 busy loops | Fleet | Highest p99 of a second after 5 s, ms | 34; 53; 69. Healthy: 25 to 59, median 34 | 1.5x healthy: **missed** for one second each in two |
| A gateway has 40 ms of delay; 80 ms; 3% loss; 12 busy loops | Fleet | The same | 34; 73; 51; 47 | The same: **missed** for one second |
| `slow-gateway --scale 0.5` | Loopback | p99 after 5 s, ms | 9.2, 8.7, 7.9; healthy 7.4, 6.4, 7.9 | 1.5x healthy |
| `slow-leader --scale 0.5` | Loopback | p99 after 5 s, ms | 7.7, 10.2, 7.7; healthy 6.1, 10.2, 5.6 | The same |
| `follower-kill-one-core` | Shared | New connections per displaced client; slowest acquire, s | 1.22; 1.8, 2.9, 2.6 | 1.2; 0.5: **missed** |
| `slow-disk --scale 0.25` | Loopback † | Longest time without a grant, ms | 15, 17, 11 | 500 |
| **Takeovers and moves** | | | | |
| One region cut off | Peak † | Takeover, s | About 20, of which 18.1 without a grant | 21.3 |
| `move`, with 100,000 locks | Loopback | Pause of a move; policy change; drain; failback, ms | 468; 339; 395; 484 | 500 |
| The same at 18,000 operations/s | Shared | The same | 662, 468; 345, 346; 418, 427; 472, 485 | 500: **missed once** |
| That, and `catch-up` | Shared | RSS of a replica, relative to before | 1.23, 1.18; 1.16 | 2 |
| Move of 83,000 and of 200,000 locks over 90 ms | Regions † | Slowest acquire, s | 0.66, 0.72; 1.25, 1.53 | 0.5 for 100,000: **missed** |
| `region drain` of 1,000 namespaces on `meridian dev` | Loopback † | Duration, s | 2.2 to 4.3 | 10 |
| **Slow links**, with 15,500 remote operations/s | | | | |
| Healthy | Regions † | Remote p99, ms | 231, 227, 236 | |
| 3% loss on all of a region's links | Regions † | Remote p99, ms | 249, 238, 243. TCP alone: 684 to 705 | Healthy + 30 |
| And a 2 s spike on one link every 6 s | Regions † | Remote p99, ms | 348, 338, 340. TCP alone: 3,211 to 3,424 | The best relayed round trip + 50: **missed** |
| And 2 s of delay on all links instead | Regions † | Remote p99, ms | 2,245 in each run. TCP alone: over 13,000 | 2,769 |
| The worst of those phases | Regions † | Local p99, ms | 41, 31, 32; healthy 27, 23, 26 | Unchanged: **missed** |
| **Expiry and overload** | | | | |
| 30,000 sessions with 300,000 locks die | Peak † | Regrant after TTL + drift, p99; maximum, ms | 183; 256 | 250: **missed** |
| `mass-expiry` | Loopback | Slowest regrant, ms | 75, 84, 88. With 0.4.0: 87, 95, 88 | 250 |
| | Loopback | p99 of other traffic, against that before | 1.7x, 1.4x, 1.2x | 2x |
| `mass-expiry-large-holder` | Loopback | Slowest regrant, ms; p99 of other traffic | 227\*; 2.0x\* | 250; 2x: **missed** by 0.01 ms |
| `mass-expiry-leader-kill` | Loopback | Slowest regrant, s | 0.43\* | 3 |
| `mass-reconnect` | Loopback | New connections per client, with redirects; slowest acquire, s | 1.25, 1.25, 1.28; 1.5, 1.7, 1.6. No request failed | 1.2: **missed** |
| 3.3 times the capacity, on 29 gateways | Regions † | Goodput; time until p99 is within 2x, s | 82, 88, 85%; 4, 5, 4 | 80%; 1: **missed** |
| `noisy-neighbor --scale 0.3` | Loopback | p99 of other traffic beside a flood of status queries; of listings | 1.8, 1.7, 1.5x; 2.1, 2.0, 1.9x | 2x: **missed twice** for listings |
| `noisy-neighbor` | Loopback | p99 of other traffic beside each of ten floods | Listings 5.2x, renewals and pings 2.7x, the others within 2x | 2x: **missed** |
| **Elections** | | 0.4.0 runs with its own client library, and loads its state after it has the token | | |
| `election-set` | Shared, 12 cores | Time unserved in a handover, p99; a plain acquire meanwhile, p99, ms | 12, 11, 9.7; 6.5, 6.2, 5.1 | 25 |
| | Shared, 6 cores, with 0.4.0 on 6 more | The same | 23, 17, 29; 13, 9.6, 19. With 0.4.0: 17, 25, 22; 9.5, 16, 15 | 25: **missed once** |
| | Those six runs | Until leaders are within 10% of even, s | 6.5 to 6.8. With 0.4.0: 0.9 to 1.1 | 30 |
| | Those six runs | Handovers per election in a redeploy, mean; maximum | 1.91 to 1.95; 4. With 0.4.0: 1.97; 20 | 2.2; 4 |
| `election-set-warm` | Shared, 6 cores, with 0.4.0 on 6 more | Time unserved with a 2 s warm-up, p99, ms | 12, 9.2, 14. With 0.4.0: 3,287 to 3,299 | 50 |
| Both scenarios and both releases at once | Loopback, while the CPUs waited for their host for 5 to 12% of the time | Time unserved, p99, without; with the warm-up, ms | No result, 21, 34; 77, 15, 35. With 0.4.0: 42, 20, 42; 2,818 to 3,328 | 25; 50: **each missed once** |
| `election-set-crash-loop`; `election-set-failing` | Shared, 6 cores | Elections affected | 0; 0.01% | 1% |
| The same at `--scale 0.1`, three runs | Shared, 2 cores | The same | 0; 0.1 to 0.2%. With 0.4.0: 67 to 69%; 9.8% | 1% |
| `election-set-crashes` | Loopback, unpinned, on that busy host | Time unserved after a kill of 1 of 100 instances, p99, ms | 10, 11, 12. With 0.4.0: 12, 9.5, 8.3 | 50 |
| | The same | Of 79 of 99 | 113, 82, 106, of which one kernel takes 74, 47, 64 to end the processes. With 0.4.0: 4,641 to 4,755 | 50: **missed** |
| The same at `--scale 0.1` | Shared, 12 cores; 2 cores | Of 7 of 9 | 15, 16, 40; 55, 47, 60. With 0.4.0 on 2 cores: 4,702 to 4,731 | 50: **missed twice** on 2 cores |
| `holder-crash`, with TTLs of 4, 10 and 15 s | Shared: 12 reserved cores, 2 for each server | From SIGKILL to the successor's token, p99, ms | 9.4, 8.0, 9.9; 8.0, 8.5, 8.8; 9.1, 9.0, 7.3 | 50 |
| `holder-crash-zookeeper`, with timeouts of 4 and 10 s | Shared, 2 cores | The same | 6,205, 5,951, 6,152; 12,206, 11,805, 11,805 | |
| `handoff-idle` | Loopback | From a resignation to the next leader, p99, ms | 1.9 | 50 |
| **Prefix watches** of 12,000 elections, 250 ms away | | `go test ./test/e2e -run 'TestPrefixWatch$' -v -prefix-followers 1000` | | |
| 1,000 followers start at once | Shared, 12 cores | Until the last is current, s | 2.1 | |
| Every leader proclaims once a second | The same | The same | 0.6 | |
| Then a leader kill; a move; a restart of all gateways | The same | The same | 3.7; 7.7; 2.6 | |
| **Other operations**, in a closed loop | | `bin/meridian-bench paths` | | |
| Acquire and release | Loopback | p50 and p99 of a lone caller, ms; cycles/s of many | 0.8, 1.2; 184,000 | |
| The same with a 4 KiB value | Loopback | The same | 0.9, 1.3; 27,000. Within a second of another identity's acquire: 2,800 | |
| The same for 32 locks at once | Loopback | The same | 1.1, 2.6; 28,000 | |
| Get and validate a token | Loopback | The same | 0.3, 0.6; 124,000 | |
| Open a session, acquire and close | Loopback | The same | 0.9, 1.8; 150,000 | |
| Campaign, proclaim and resign | Loopback | The same | 1.1, 1.6; 110,000 | |
| A change reaches the last of 4,000 watchers | Loopback | The same | 17, 19 | |
| List 10,000 locks | Loopback | The same | 15, 54; 131 | |
| Acquire; get, over a 90 ms round trip | Loopback | p99 of 256 callers, ms | 96; 94 | 100 |
| A replica with 2 million locks restarts | Loopback | From its disk; from an empty one, s | 1.8; 2.1 | |
| **Protocols**, with a 4 KiB value | | `go test ./internal/server/httpapi -run '^$' -bench Protocols` | | |
| Native; HTTP/JSON; gRPC | Loopback † | Acquire and release of a lone caller, ms | 1.3; 2.0; 2.1 | |
| | Shared, 12 cores | Cycles/s of 64 callers | 24,200; 11,300; 6,100 on one connection and 12,300 on eight | |

The four client libraries have [their own timings](../docs/performance/clients.md). [Sizing](../docs/performance/sizing.md) turns these figures into machines.

![Acquire latency against throughput for the three systems, on an earlier build](../docs/performance/latency-throughput.svg)

