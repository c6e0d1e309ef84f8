# Several groups per server, and placement by load

## Problem

Three servers of 4 cores completed about 1.4 million pipelined operations/s while using 4.3 of their 12 cores: the leader's one actor was saturated.
Over 64 namespaces it was 0.9 to 1.0 million. A second group needed three more machines, and its namespaces had to be chosen by hand, with no figure to choose by.

## Design

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Parallelism | Several groups in one process, each with its own actor, log and marker | Applying one log on several threads: their order would change replicated results |
| Configuration | `group` stays, and `additional_groups` is new | One list. Its order would have to say which group owns the released directory, and which one an older node's messages mean |
| Founding | `group add` logs the founders, and an empty replica that is one creates its store | Founding at the reload. Two files that differ would give two founding hashes, which stops both processes and their other groups |
| Acceptors | Of groups that share a node, only the oldest supplies any | Removing only the duplicate nodes. While a server is replaced one group at a time, the dead one would stay in the set |
| Leaders | Leaders announce themselves, and hand over to a comparably fast member that leads two fewer | A fixed member per group. It cannot even out the rest while one machine is down or slow |
| Load | Request rates, with a threshold | Busy time as the trigger. It depends on the batch size, so it does not add up across a move |

## What failed

- **A group that was listed but never added stopped the cluster for good after a power failure.** A recovering global log awaits every configured group, this
  one had no log to report from, and it could not be attested because its replicas answered. Three simulator scenarios found it in their first run. An awaited
  group now founds itself. With shared nodes forced on, 360 further seeds of four random scenarios passed.
- Leaders on different nodes chose one successor at once: 12 handovers for 11 groups in a property test. They now take turns, the busiest node first.
- Three faults were found by reading. A listed group without a log made all of its servers unready at once. An added group whose name sorted first became the
  region's acceptors, so a cluster of one region could not remove it. The balancer ignored a namespace's size, and so its pause.
- **Flow control took away the whole gain for several identities.** Each group has its own sparse allowance, so a pipelining connection looked interactive
  between bursts, and all were throttled: 1,427, 1,224 and 1,196 thousand operations/s. The first experiments had one identity, and hid it.

## Throughput

`meridian-bench compare` on three servers of 4 cores, in thousand operations/s, with every answer checked. Each series is one machine, and its rows alternated.
Unless a row says otherwise, there are 64 uneven namespaces, four identities, 36 connections and 122,880 requests in flight.

| Series | Servers and load | Runs |
|---|---|---|
| A | ZooKeeper; in one namespace | 100, 106, 99; 102, 103, 91 |
| A | 578a659 with its own generator: one namespace, one identity | 1,484; 1,539; 1,331 |
| A | 578a659, one namespace, one identity | 1,338; 1,482; 1,244 |
| A | 578a659, one identity; four identities | 1,003, 949, 867; 221, 221, 221 |
| A | One group; in one namespace | 1,009, 1,089, 1,001; 1,347, 1,414, 886 |
| B | Three groups, 12 connections, 49,152 in flight | 2,330; 2,289; 2,411 |
| C | ZooKeeper | 72, 68, 106 |
| C | 578a659, one identity | 618, 776, 747 |
| C | **Three groups** | **1,654; 1,405; 3,093** |
| C | Three groups with larger entries and more prefetching | 1,846; 1,667; 3,299 |

In the first two rounds of series C the host withheld over 300 s of processor time from the two runs with three groups, and in the third none. Round by round the ratio to
ZooKeeper is 23, 21 and 29. The median against the peer's best run is 16. The target of 30 is missed.

The product's part is the step from about 1.0 million with one group to 2.3 million. The rest, up to 3.1 million, comes from a deeper pipeline at the generator, which
doubles the latency and gains nothing on 578a659. One namespace is no faster than before.

| Further design | Result |
|---|---|
| Six groups | 2,073 and 2,043 against 2,208 and 2,271 with three. Batches halve, and no core is free |
| An actor whose passes exceed 100 µs runs only on its own goroutine | 2,271 against 2,208, and 2,043 against 2,073 with six groups; one run each. Removed. The guess was that the groups would queue behind each other on a shared connection's reader |
| Slab pages as slices, and a prefetch of the next free lock record | `BenchmarkApplyOverNamespaces`: medians of 648 to 779 ns against 673, inside the noise of a busy machine |
| Those, with entries of 256 KiB at most every 4 ms | 7 to 19% more in series C. Not kept: its parts were not separated, and the interval would delay sparse clients too. Applying it only to bulk batches is the next step |

An operation costs 3.4 µs over the three servers at 3.1 million/s, so 12 cores allow 3.5 million. Applying it on three replicas is 60% of that, mostly cache misses.
System calls are 10%, and the gateway's decoding and checks 8%.

## Cost at light load, and the default

Five dev regions on 8 cores, with load in one region: 200 connections, 24 namespaces, 6 s. The three clusters ran side by side on separate cores, three times.

| Groups per region | 1 | 3 | 6 |
|---|---|---|---|
| Idle, cores of the whole cluster | 0.95, 0.89, 0.98 | 1.45, 1.39, 1.47 | 1.80, 1.87, 2.00 |
| 3,000 operations/s, cores of that region | 2.02, 2.00, 1.92 | 2.79, 2.88, 2.87 | 3.16, 3.11, 3.22 |
| Its acquire p99, ms | 4.0, 3.6, 4.4 | 3.5, 5.0, 4.7 | 4.1, 4.9, 4.4 |
| 18,000 operations/s, cores | 3.44, 3.45, 3.31 | 4.76, 4.90, 4.99 | 5.42, 5.15, 5.39 |
| Its acquire p50, ms | 3.4, 3.7, 3.6 | 3.6, 4.0, 3.8 | 5.0, 5.6, 5.4 |
| Its acquire p99, ms | 15, 8.9, 15 | 45, 9.9, 15 | 15, 46, 15 |
| RSS of a server, MiB | about 75 | about 115 | about 135 |

Three groups cost about 45% more CPU and gain no latency at these rates, because each commits its own smaller entries. One group is therefore the default.

## Idle cost: not reduced

An idle dev cluster has 23 processes that switch threads 29,000 times a second. A fifth of its CPU is the WAN emulator. In the servers, the Go scheduler and its
monitor thread take 56%, and the actors 19%. So the cost is the wake-ups, from heartbeats every 40 ms, ticks every 20 ms and the periodic reports.

| Design | Idle cores | Verdict |
|---|---|---|
| One ticker per process that runs every actor's tick | 0.92, 0.97 against 0.97, 1.05; with three groups 1.39, 1.47 against 1.47, 1.57 | Removed: 6%, and one long pass would delay every group's heartbeats |
| `GOMAXPROCS=1` | 1.2 against 1.4 to 1.7, one run on a busy machine | Not a setting that a server can keep under load |

A nearly free cluster needs groups that stop their heartbeats when idle, and so another way to detect a dead leader within 500 ms. That was not built.
