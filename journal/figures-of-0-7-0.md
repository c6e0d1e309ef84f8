# The figures of 0.7.0

The [performance page](../docs/performance/performance.md) had these at that release. Its setups were the same, and Growth was one site that [grew under load](growth-under-load.md) from 6 to 24 servers, with 32 groups.
A run marked \* lost over 3% of its CPU time to the host, and one marked † preceded the last fixes.

## Acquire latency

The two releases ran alternately, in both orders.

| Load | Measurement | 0.7.0 | 0.6.0 |
|---|---|---|---|
| `hot-peak`†: 180,000 operations/s, 8,000 connections | Local p50, ms | 2.7, 2.8, 3.0, 2.9 | 5.2, 4.6, 4.6, 4.3 |
| | Local p99, ms | **6.0, 6.3, 6.5, 6.3** | 16.7, 10.4, 10.6, 10.4 |
| | Local p99.9, ms | 9.1, 9.4, 9.1, 8.7 | 29, 17, 16, 18 |
| | Remote p99, ms | 225 to 226 | 225 to 227 |
| | Server cores; greatest RSS, MiB | 7.9; 375 to 390 | 8.3 to 8.4; 282 to 289 |
| The same load, Fleet | Local p50, ms | 15, 16, 15 | 26, 27, 26 |
| | Local p99, ms | **30, 33, 31** | 50, 55, 65 |
| | Local p99.9, ms | 55, 121, 50 | 78, 113, 132 |
| The peak load, Peak | Local p50; local p99; remote p99, ms | 18; 52; 275 | |
| `mixed`†: 30,000 operations/s in 1,000 namespaces | Local p99, ms; server CPU per operation, µs | 10.8\*; 427\* | 15.9; 403 |

## Throughput

These are from the Compare setup. A ratio divides Meridian's median run by ZooKeeper's best. etcd, which was slower than ZooKeeper in every earlier series, was not run.

| Load | Meridian | ZooKeeper | Ratio |
|---|---|---|---|
| Pipelined, 64 uneven namespaces in three groups, thousand operations/s | 3,481; 3,401; 3,354 | 91, 103, 107 | 32 |
| Pipelined, one namespace, the same | 1,791; 1,821; 1,781 | 102, 105, 116 | 15 |
| 8,000 sparse connections with p99 <= 10 ms, the same | 400, 476, 476 | 52, 44, 44 | 9.2 |
| One lock with 1,000 waiters, handoffs/s | 1,092; 1,102; 1,094 | 575, 556, 611 | 1.8 |
| RSS of a server with 400,000 locks, MiB | 130, 128, 128 | 564, 563, 562 | 0.23 |

In the series of `hot-peak`, one namespace served 1.17 times as many operations as under 0.6.0, and one lock 1.33 times as many handoffs.

## Failures

No request failed and no lock was lost, unless the row says so.

| Fault | Setup | Measurement | Result |
|---|---|---|---|
| A leader is killed | `leader-kill`† | Slowest acquire, ms | 246\*, 279\*, 311\*. With 0.6.0: 754\*, 2,228\*, 885\* |
| | Peak | The same | 620, 720 |
| A follower and its gateway are killed | `follower-kill`† | The same | 295\*, 254\*, 311\* |
| A leader is frozen | `leader-freeze`† | The same | 360, 377, 557 |
| A leader is restarted as planned | `planned-restart`† | The same | 57\*, 111\*, 188\* |
| A gateway or the leader has 40 or 80 ms of delay, or 3% loss | Fleet | p99 of each second after the fifth, ms | 27 to 53, and once 86. Healthy: about 31 |
| A region's links lose 3%, and stall for 2 s every 6 s | Peak | Remote p99, ms | 380; with `fast` namespaces, 820 |
| The hot region is lost, with the `fast` policy | Peak | Until each of its 2,404 elections has a leader, s | **4.5 to 4.9.** All 9,596 leaders elsewhere kept their terms |
| The same with the default policy | Peak | The same | 18.8 to 20.6. The namespaces' locks are lost |
| That region returns | Peak | p99 of the new owner's own clients for 13 s, ms | 328. With `fast`, 1,442, and 4% of their requests fail |
| 30,000 sessions with 300,000 locks expire | `mass-expiry` | Slowest regrant after TTL + drift; p99 of other traffic, ms | 92, 308, 82; 22, 86, 20. The second run changed its leader. With 0.6.0: 86, 75; 19, 20 |
| | Peak | The same | 592; 172. **In a `fast` namespace, 782,000 requests failed in 13 s** |
| Another identity offers over three times the capacity | `overload`† | Goodput; rejection p99, ms | 63%, 62%; 396, 107 |
| | | p99 of other traffic, ms | 51, 30. Before the overload: 3.5 |

## Scale

| Load | Setup | Measurement | Result |
|---|---|---|---|
| 3 million operations/s, 2 million sessions and 20 million locks, placed automatically | Growth | p50; p99, ms | 23; 66 |
| | | p99 while the servers double, twice, ms | 74, 70. No rejection |
| The same on half of the servers | Growth | p99, ms | 754, with 674,000 rejections |
| A move of 100,000 locks | Growth; Peak | Slowest acquire within a site; between regions, ms | 63, 45, 59; 459, 557, 590, 442 |
| Renewals of 200,000 sessions | `renewals-steady`†, with 200,000 locks | Server cores per region; logged requests | 0.5\*; 0 |
| 10,000 readers or permits of one lock | `lock-modes`† | Server CPU, relative to exclusive locks | 1.06\*; 1.08\* |
| A replica returns with an empty disk | `catch-up`† | Greatest RSS, relative to before | 1.07 |

Other scenarios were last run during the development of this release, or before it. The journal has [their figures](figures-before-0-7-0.md).
