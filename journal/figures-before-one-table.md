# The figures before they became one table

The manual had its figures on eight pages, from at least four builds, with the previous release's beside them. They are now
[one table](../docs/performance/performance.md#figures), which marks each row that an earlier build gave. This entry keeps the pages as they were at a85943e,
with the single runs and the secondary measurements that the table omits.

## Performance on one machine

[Separate machines](#performance-on-separate-machines) has the full peak load, scale-out and sizing. The whole peak does not fit on one machine.

### Method

The machine is a 32-vCPU AMD EPYC virtual machine that runs nothing else, with one virtual disk that all replicas share. A region is three servers of
4 cores each, on loopback. Meridian runs with mutual TLS, authorization and fsync, and every run's answers were
[checked](../docs/performance/benchmarks.md#checks). Settings are the defaults, except that the pipelined measurement has three groups on the three servers instead of one.
The hot region, pipelined and sparse loads have four client identities.

An acquire and a release each count as one operation. Latency is open loop, from the scheduled send time. ZooKeeper 3.8.0 is
[tuned](../docs/performance/benchmarks.md#comparison-with-etcd-and-zookeeper), has no TLS, and alternates with Meridian on the same cores. A ratio divides Meridian's median
run by ZooKeeper's best.

| Load | Description | Command |
|---|---|---|
| Hot region | 180,000 operations/s for 30 s, with bursts at four times that rate; 8,000 connections, 40,000 sessions and 400,000 held locks | `taskset -c 17-31 bin/meridian-bench scenario hot-peak --hot-cpus 0-11 --other-cpus 12-16` |
| Pipelined | Closed loop for 3 s over 64 uneven namespaces; 122,880 requests in flight on 36 connections | `make bench-compare` |
| Sparse | Poisson arrivals on 8,000 connections, for 3 s at each rate | `make bench-compare` |
| Hot lock | One lock with 1,000 waiters | `make bench-compare` |
| Election set | One process leads 12,000 elections and 99 more join. Then each is redeployed in turn | `bin/meridian-bench scenario election-set` |
| Slow gateway, slow leader | Half of the hot region's load. For 15 s, a follower with its gateway, or the leader, is stopped for 75 ms of every 100 | The first command with `slow-gateway` or `slow-leader`, and `--scale 0.5` |

### Current figures

Each cell lists every run of a series, in order. In runs marked \*, the virtual CPUs waited for their host for 2 to 6% of the time. Otherwise that was under 0.1%.

| Load | Measurement | Meridian | ZooKeeper | Target |
|---|---|---|---|---|
| Hot region | Local acquire p99, ms | 23\*, **12, 12** | | 5: **missed** |
| | Local acquire p50, ms | 8.0\*, 3.9, 4.1 | | |
| | Slowest local acquire, ms | 62\*, 49, 45 | | |
| | Generator's lag p99, which latency includes, ms | 4.9\*, 4.2, 4.4 | | |
| | Cores used by the region's servers | 8.2\*, 8.6, 8.7 | | |
| | Greatest RSS of a replica with its gateway, MiB | 277\*, 262, 263 | | |
| | New connections after the setup | 384\*, 576, 576 | | |
| | Raft elections, failed requests and lost grants | 0\*, 0, 0 | | 0 |
| Pipelined | Thousand operations/s | 2,251\*; 2,963; 2,889 | 74\*, 110, 108 | 30x: **missed**, 26x |
| Sparse | Thousand operations/s with p99 <= 10 ms | 39\*, 283, 259 | 14\*, 52, 48 | 7.5x: **missed**, 5.0x |
| | At 100,000/s: p50, ms | 4.0\*, 2.0, 2.0 | | |
| | At 100,000/s: p99, ms | 37\*, 4.2, 4.0 | | |
| | At 100,000/s: servers' CPU per operation, µs | 69\*, 67, 66 | | |
| | At 200,000/s: p50, ms | not reached\*, 2.5, 2.8 | | |
| | At 200,000/s: p99, ms | not reached\*, 6.4, 7.4 | | |
| | At 200,000/s: servers' CPU per operation, µs | not reached\*, 40, 41 | | |
| Hot lock | Handoffs/s | 791\*; 990; 1,007 | 553\*, 604, 575 | 2.5x: **missed**, 1.6x |
| Election set | Until leaders are within 10% of even, s | 6.6\*, 6.7\*, 7.0\* | | 30 |
| | Handovers per election in the redeploy | 1.98\*, 2.00\*, 1.97\* | | 2.2 |
| | Most handovers of one election | 3\*, 3\*, 3\* | | 4 |
| | Time unserved in a handover, p99, ms | 34\*, 14\*, 11\* | | 25: **missed once** |
| | A plain acquire during the redeploy, p99, ms | 14\*, 12\*, 13\* | | |
| Slow gateway | Acquire p99 before the fault, ms | 12\*, 31\*, 9.7\* | | |
| | In its first 5 s | 557\*, 295\*, 344\* | | |
| | In the next 10 s | 262\*, 295\*, 35\* | | 1.5x that before: **missed** |
| Slow leader | Acquire p99 before the fault, ms | 10\*, 10\*, 9.7\* | | |
| | In its first 5 s | 524\*, 885\*, 254\* | | |
| | In the next 10 s | 13\*, 279\*, 19\* | | 1.5x that before: **missed twice** |

**Latency needs dedicated CPUs.** In another series, the virtual CPUs waited for their host for 16 to 27% of the time. The hot region's p99 was then 4,043, 483 and 769 ms,
with no failed request, lost grant or Raft election. [The journal](loopback-comparison.md) has both series beside the previous release.

### Figures from earlier builds

Nothing below has been measured again on the current build.

#### etcd and memory

`make bench-compare` with one group, namespace and identity, on a machine of the same size whose host was busier.

| Measurement | Meridian | ZooKeeper 3.8.0 | etcd 3.7.5 |
|---|---|---|---|
| Pipelined, thousand operations/s | 1,644; 1,632; 1,752 | 76, 77, 95 | 36, 36; one run gave no result |
| Sparse, thousand operations/s with p99 <= 10 ms | 96, 100, 124 | 22, 30, 25 | 0.25, 4.8, 8.7 |
| Handoffs/s | 897, 816, 831 | 428, 395, 429 | 99, 116, 124 |
| RSS with 400,000 locks, MiB. The target of a third of the better peer's is **missed** | 105, 106, 106 | 568, 563, 566 | 307, 321, 317 |

![Acquire latency against throughput for the three systems in those runs](../docs/performance/latency-throughput.svg)

#### Faults under load

`make bench-scenarios`, one run each, at the hot region's 180,000 operations/s unless noted.
[Scenarios](../docs/performance/benchmarks.md#scenarios) describes them. None lost a live session or showed a safety violation.

| Scenario | Target | Result |
|---|---|---|
| `mixed`, 30,000 operations/s in five regions | 200 µs of server CPU per lock operation; acquire p99 within 10 ms | **Both missed:** 392 µs; 14 ms |
| `renewals`, 200,000 sessions | no log writes; 0.25 core per region | **Both missed:** no writes in the steady phase, but 37 MB when synchronized and 139 kB after a gateway is killed; 0.46 core |
| `renewals-1000`, 200,000 sessions, three runs | no log writes; 0.25 core per region | None, also when synchronized or after a gateway is killed. CPU is **missed**: 0.53, 0.42 and 0.41 core. A region without clients uses about 0.16 |
| `mass-expiry` | regrant within 250 ms; other p99 within 2x | 152 ms; 1.3x; no grant to a dead waiter |
| `mass-expiry-large-holder` | the same | **Missed:** 327 ms for the last of 100,000 locks; elections 60 ms; 1.3x |
| `mass-expiry-leader-kill` | regrant within 3 s; gap within 500 ms | 2.3 s; 354 ms. Other traffic's p99 was 655 ms |
| `mass-reconnect` | no election; 1.2 new connections per client | None; 1.15. The slowest acquire took 2.2 s |
| `leader-kill` | gap and slowest acquire within 500 ms | Gaps of 291, 342, 380 ms. The slowest acquires **missed**: 1.5, 2.2, 1.2 s. No request failed |
| `leader-freeze` | the same | **Missed:** gaps of 688, 299, 320 ms. The slowest acquire took 3.0 s, and 730 requests failed |
| `slow-disk --scale 0.25` | gap within 500 ms | 15, 17, 11 ms |
| `planned-restart` | gap within 50 ms | 24, 13, 10 ms |
| `region-loss`, whole peak offered | takeover within 21.3 s | 18.5 s. The machine was saturated, so the other regions' p99 says nothing |
| `region drain` of 1,000 namespaces with one lock each, on `meridian dev --voters 3` | within 10 s | 2.2 to 4.3 s in three runs; no lock lost |
| `move`, over 100,000 locks | pause within 500 ms | **Missed twice:** move 550 ms, policy change 364, drain 437, failback 576; tokens and queues intact |
| `handoff-idle`, three runs with no other load | p99 within 50 ms | 2.1, 3.6 and 2.6 ms to the next candidate |
| `saturation` | no election | None |
| `overload`, 3.6 times capacity | goodput 80%; refusals within 100 ms; normal in 1 s | Goodput is **missed**: 79%. Refusal p99 83 ms; p99 5 ms a second later. RSS rises from 178 to 512 MiB |
| `noisy-neighbor --scale 0.3`, 5,400 operations/s | other p99 within 2x | In three runs, always met for 6 of 10 kinds of flood. **Missed** for status queries (14 ms, 3.6 to 4.5x), listings (11 to 12 ms, 2.0 to 2.3x), and once each for acquires (2.1x) and watches of a busy lock (2.0x) |

#### Election sets

`bin/meridian-bench scenario NAME`, with 12,000 elections on 100 processes, or 1,200 on 10 at `--scale 0.1`. Each cell is the range of three runs that
alternate with those of the previous release, on an otherwise idle 32-vCPU AMD EPYC virtual machine. No run lost a grant or had a safety violation.
The previous release cannot prepare, so it loads its state after it has the token.

| Scenario | Measurement | Target | Previous release | Result |
|---|---|---|---|---|
| `election-set-crashes` | Time unserved after a kill of 1 of 100, p99 | 50 ms | 10-11 ms | 10-23 ms |
| | of 79 of 99 | 50 ms | 4.6-4.7 s | **103-161 ms** |
| at scale 0.1 | of 7 of 9 | 50 ms | 4.7 s | 21-28 ms |
| `election-set-warm`, scale 0.1 | Time unserved with a 2 s warm-up, p99 | 50 ms | 6.9-7.0 s | 5.3-6.3 ms |
| `election-set-crash-loop`, scale 0.1 | Elections affected in 20 s | 1% | 67-69% | 0 |
| `election-set-failing`, scale 0.1 | The same | 1% | 9.7% | 0.1-0.2% |

The last two rows are from three cores of a busy machine. `election-set` saturates those cores, and one election then had up to **7** handovers.
[The journal](bad-electors.md#measurements) has the details.

A settled set of 12,000 elections occupies the regional leader for about 1.5 ms once a second (`go test ./internal/regional/electionset -bench Pass`, which uses a stand-in lock table).

#### Other paths

`meridian-bench paths`, one run, closed loop, one identity. A cycle is every step of its row.

| Path | Lone client p50 / p99, ms | Callers | Cycles/s |
|---|---|---|---|
| Acquire, release | 0.9 / 1.4 | 1,024 | 130,000 |
| The same with a 4 KiB value | 1.0 / 1.3 | 256 | 32,000 |
| The same for 32 locks at once | 1.0 / 2.4 | 256 | 22,000 |
| Get, ValidateToken | 0.5 / 0.8 | 1,024 | 148,000 |
| A new session's first acquire, close | 1.1 / 1.6 | 1,024 | 117,000 |
| Campaign, proclaim, resign | 1.1 / 1.5 | 1,024 | 77,000 |
| A change reaches 1 watcher | 1.1 / 1.5 | 256 | 77,000 |
| A change reaches the last of 4,000 watchers | 13 / 16 | | |
| List 10,000 locks | 14 / 18 | 4 | 158 |
| Acquire over a 90 ms round trip (target: 100 ms) | 93 / 94 | 256 | p99 97 ms |
| Get over the same link | 92 / 93 | 256 | p99 95 ms |

With 2 million locks, a replica restarts in 2.1 s from its disk and in 2.4 s from an empty one. A snapshot raises the p99 of
other traffic from 3.2 to 12 ms for 0.9 s. RSS is 60 MiB after 5 million single-use names and 62 MiB after 20 million.

`go test ./internal/server/httpapi -bench Protocols`, one run, acquire and release with a 4 KiB value:

| Protocol | One caller, ms per cycle | 64 callers, cycles/s |
|---|---|---|
| Native | 1.3 | 16,700 |
| HTTP/JSON | 2.0 | 11,900 |
| gRPC | 2.1 | 4,800 on one connection; 12,800 on eight |

## Performance on separate machines

These figures come from virtual machines (AMD EPYC, 4 GiB per core) in five sites 80 to 250 ms apart and a witness site,
with mutual TLS, fsync and default settings. Every run's answers were [checked](../docs/performance/benchmarks.md#checks). A figure is from one
run unless several are listed.

**The network is tunnelled in user space.** A round trip within a site takes 1 to 3 ms when idle and 7 to 11 ms under load, and a machine
saturates at 35,000 to 100,000 packets/s. Hosts also withhold CPU from their machines. A real network should be faster and need fewer gateways.

### Local acquire latency

The load is the hot region's share of the peak: 180,000 operations/s with bursts, from 8,000 connections with 40,000 sessions,
400,000 held locks and 2,400 elections. There are 13 servers with 4 cores each, and 195 client machines with one core each and four identities.

This version and the previous release ran alternately on the same machines, for 12 s each. No machine was left out.
Percentiles are over the acquires of all clients.

| Layout | p50, ms | p99, ms | Previous p50 | Previous p99 | Ratio of median p99s | Target |
|---|---|---|---|---|---|---|
| 3 replicas, 10 gateways | 29, 19, 20 | 92, 156, 88 | 76, 62, 60 | 265, 628, 417 | 1/4.5 | 1/8, about 45 ms: **missed** |
| 5 replicas, 8 gateways | 30, 23, 23 | 105, 87, 65 | 148, 214, 138 | 661, 807, 711 | 1/8.2 | The ratio is met, and 45 ms is **missed** |
| Through [host agents](../docs/operating/agent.md) | 19, 15, 23 | 57, 44, 55 | 27, 21, 21 | 78, 60, 67 | 0.82 | 1/2, about 30 ms: **missed** |

No run had a failed request, a lost session or a violation. The generator's scheduling lag had a p99 of 3 to 10 ms, and 240 other cores
of the cluster were busy with unrelated work. The tail follows the servers whose hosts withhold CPU.
[Steering](../docs/operating/steering.md) takes a few seconds to leave such a server, and those seconds set the p99 of a short run.

```sh
meridian-bench load --endpoints us=GATEWAYS --connections 8000 --sessions 40000 --held-locks 400000 --elections 2400 \
  --rate 180000 --remote-share 0 --warmup 2s --duration 12s --worker-count 195 ...
```

#### Faults under that load

One run of 125 s with five replicas, in which a healthy second had a p99 of 45 to 70 ms. No request failed and no session was lost.

| Fault | Target for the slowest acquire | Result |
|---|---|---|
| Leader killed | 500 ms | 491 ms; **missed** in another run, with 524 ms |
| Gateway frozen | 500 ms | **Missed:** 790 ms; 557 ms in another run |
| Planned restart of the leader | 100 ms | **Missed:** 110 ms, as in a healthy second |
| 12 busy loops on the leader's machine | | Leadership moves after about 4 s; p99 at most 81 ms |
| 80 ms of delay at one gateway | | p99 229 ms for 3.5 s, then 69 to 102 ms |

### Peak load

The load is 40,000 connections, 200,000 sessions, 2 million held locks, 12,000 elections and 300,000 operations/s, 60% of
them in the hot region. It comes from 963 one-core machines that each run [`meridian-bench load`](../docs/performance/benchmarks.md#many-workers).
The cluster was created by `meridian init`. The hot region has 13 servers of 4 cores, each other region has 5, and there are 2 witnesses.
Each region has five replicas and three voters. The scheduling lag's p99 was 1.3 ms.

| Run | Local p50, ms | Local p99, ms | Hot region's p99, ms | Remote p99, ms |
|---|---|---|---|---|
| 105 s, with a mass expiry | 28 | 74 | 81 | 279 |
| 65 s, with packet loss on one link and then a region cut off | 25 | 50 | 50 | 275 |

In the first run, the hot region's p99 was 81 to 155 ms in each of the first five seconds, and mostly 40 to 60 ms later.

| Measurement | Target | Result |
|---|---|---|
| Remote acquire p99 | one round trip plus the local p99 | Met over all links together, the longest of which takes 250 ms |
| Mass expiry of 30,225 sessions with 302,250 locks | regrant <= 250 ms | p99 183 ms; the maximum of 256 ms **misses** it |
| 3% loss on one link for 15 s | remote p99 within 30 ms of healthy | Unchanged, and no request failed |
| One region cut off | takeover <= 21.3 s | About 20 s, of which 18.1 s without a grant |

[Links between regions](../docs/operating/links.md) has more figures for packet loss and delay.

### Renewals, moves and overload

The figures from here on are from earlier builds, with larger client machines: 54 workers of 3 cores, three replicas of 4 cores per region,
and gateways of 3 cores, 30 in the hot region and 6 in each other.

| Measurement | Flags or fault | Target | Result |
|---|---|---|---|
| Renewals: CPU per region | `--rate 0 --elections 0` | <= 0.25 core on loopback | 1.2 cores with 6 gateways, 2.6 with 30. The replicas take 0.4 |
| Leader's disk slow | 10 operations/s and 1 MiB/s for 5 s | | 39, 12 ms without a grant |
| Move of 83,000 locks | `meridian namespace move`, there and back over 90 ms | pause <= 500 ms for 100,000 | **Missed:** slowest acquire 0.66, 0.72 s |
| Move of 200,000 locks | the same | | Slowest acquire 1.25, 1.53 s |

None of these runs lost a session.

#### Overload

Only the hot region has load here: its share of the peak, on 29 gateways, with no remote traffic. For 10 s, each of 30
workers adds `--overload-rate 67000 --pollers 33 --stalled-watchers 3`. The total is 3.3 times the capacity, which is 663,000
operations/s in the best closed-loop run.

| Measurement | Target | Three runs |
|---|---|---|
| Goodput / capacity | >= 80% | 82, 88, 85% |
| Refusal p99, including the client's own throttling | <= 100 ms | 58, 55, 50 ms |
| Time until other traffic's p99 is within twice its baseline | 1 s | **Missed:** 4, 5, 4 s |
| Other traffic during the overload | | A third of its acquires are refused; p99 459 to 524 ms |

No release failed and no session was lost. Recovery waits for the backlog of the clients that retry every refusal.
Without retries it takes 1 to 2 s, and goodput is 79 to 80%. Overload from other regions' gateways is not measured.

### Scaling out

One site, with **pipelined** connections. Each group adds 3 replicas and 2 gateways of 4 cores, and 3 workers of 8 cores,
which stayed below 25% of their cores. Every gateway serves the namespaces of all groups. For N groups, which the
generator treats as regions:

```sh
meridian-bench load ... --duration 8s --elections 0 --hot-region-share 0 --keys 1000000 --key-skew 1 --shared-key-share 0.002 \
  --connections $((24*N)) --sessions $((240*N)) --held-locks $((400000*N)) --concurrency $((24000*N)) \
  --remote-share 0.875    # (N-1)/N
```

| Groups | Operations/s, median of 3 | Range | Share of linear (target: 80%) |
|---|---|---|---|
| 1 | 513,000 | 483,000 to 531,000 | 100% |
| 2 | 1,116,000 | 1,112,000 to 1,131,000 | 109% |
| 4 | 2,383,000 | 2,218,000 to 2,479,000 | 116% |
| 8 | 4,793,000 | 4,559,000 to 4,823,000 | 117% |

Machines differ, so a stricter base is the best rate per group in any run. Eight groups reach 97% of that.

With `--sessions 2000000 --held-locks 20000000 --duration 30s`, eight groups complete 2,939,000 operations/s with a p99 of
111 ms, on 26 of their 163 server cores. That is 2% short of 3 million; an open loop at that rate overloads them.

### Faults

| Run | Result of the [history check](../docs/contributing/fault-testing.md#separate-machines) |
|---|---|
| Power loss of a single server 28 times, a region 5 times and all 22 servers 3 times, with clock jumps and partitions | No violation in 381,373 records, with a clock tolerance of 1 ms. Every namespace grants within 5.1 s of a loss of all servers, including 2 s before their restart |
| Power loss of 2 regions, in a build that does not sync its log | 342 violations, as expected |
| 402 machines with 190 gateways, the peak population and 100,000 operations/s; one region cut off | No violation with `--paged-listings`. Takeover gap 19.2 s; other regions' p99 53 ms against 47 ms |

## Links between regions

These figures are from [virtual machines](#performance-on-separate-machines) in five sites and a witness site, with an MTU of 1,500, real packet loss, and
default settings. Each cell has three runs. A build that has only TCP ran at the same time on a second set of machines. The faults are on all links of the hot
region, whose longest round trip is 215 ms, and the latencies are those of its clients. Each phase includes the start of its fault.

| Remote acquire p99, ms | Duration | Target | With copies | TCP alone |
|---|---|---|---|---|
| Healthy | 18 s | | 231, 227, 236 | 233, 231, 232 |
| 3% loss each way | 61 s | healthy + 30 | **249, 238, 243** | 684, 696, 705 |
| And a 2 s spike on one link every 6 s | 32 s | 545: direct + relayed round trip + 100 | **348, 338, 340** | 3,424; 3,424; 3,211 |
| And 2 s more round trip on all links instead | 58 s | 2,769: 1.25 round trips | **2,245** in each run | 13,435; 13,894; 13,369 |

| Other measurements | With copies | TCP alone |
|---|---|---|
| Failed requests | none | 233,000 to 238,000 |
| Sessions lost, of 12,500 | none | 968; 1,157; 1,910 |
| Local p99 when healthy, ms | 27, 23, 26 | 74, 24, 27 |
| Local p99 in the worst faulty phase, ms | 41, 31, 32 | 63, 21, 32 |
| All servers' traffic when healthy, MB/s | 17.0, 17.8, 16.9, with no copies | 17.8, 17.9, 18.2 |
| The same with 3% loss | 29.9, 30.9, 30.3 | 16.8, 16.5, 16.9 |
| All servers' cores when healthy; with 3% loss | 9 to 10; 13 to 14 | 10 to 11; 9 to 10 |

The target of an unchanged local p99 is **missed** by 6 to 14 ms, probably because each packet is expensive on this tunnelled network. No namespace
moved. The [history check](../docs/contributing/fault-testing.md#separate-machines) found no violation in the 215,000 to 230,000 records of each run.

Each region has three replicas of 4 cores. The hot region has six separate gateways of 3 cores, and the others use their replicas' gateways. Seven workers
send 15,500 remote operations/s with `meridian-bench load --scale 0.0625 --remote-share 0.8 --rate 310000 --hold 20ms --shared-key-share 0.02`.
`meridian-bench scenario slow-link` runs the same faults on one machine.

On the dev cluster with 3% loss, a move of about 100,000 locks over 215 ms took 2.6 s, and a drain of the region's other three namespaces took 4.1 s.

## Host agents

These figures are from 32-core machines. Where a load average is given, **other jobs overloaded** the machine, so the figure is an upper bound. Every history passed its check.

`meridian-bench scenario holder-crash holder-crash-zookeeper` measures the time from SIGKILL to the successor's token. The target
is 50 ms at p99. Meridian's rows are one run, with about 430 kills per TTL.

| System | Other operations/s | Load average | p50, ms | p99, ms | A plain acquire's p99, ms |
|---|---|---|---|---|---|
| Meridian, TTL 4 s | 18,000 | no other jobs | 8.5 | **Missed:** 59 | 22 over the whole run |
| Meridian, 10 s | 18,000 | no other jobs | 6.7 | 14 | |
| Meridian, 15 s | 18,000 | no other jobs | 7.8 | 18 | |
| ZooKeeper, session timeout 4 s, its default minimum | 0 | 940, falling to 600 | 4,968 | 6,103 | |
| ZooKeeper, 10 s | 0 | the same | 11,149 | 11,993 | |

`meridian-bench scenario hot-peak-agents hot-peak --scale 0.1` sends 18,000 operations/s from 800 instances. One run each, at a load average of 400 to 670:

| | Local acquire p50 | p99 | Cores of the region's servers | Cores of the agents |
|---|---|---|---|---|
| Through 20 agents | 25 ms | 126 ms | 1.24 | 1.76, or 98 µs per operation |
| Direct | 10 ms | 48 ms | 1.88 | |

These are three runs of 5 s each, at a load average of 65. The agent and 41 clients shared one core and sent 920 operations/s.

| Delay added to responses | Acquire p50 | Writes to the gateway per operation | Agent's CPU per operation |
|---|---|---|---|
| None | 1.5 to 1.9 ms | not coalesced | 57 to 69 µs |
| 18 ms | 23 to 24 ms, of which coalescing adds 3 | 0.24 | 32 to 50 µs |
