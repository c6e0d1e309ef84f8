# The cost of renewals and of many namespaces

## Problem

The benchmark had 20 namespaces and one per session. In `scenario mixed`, with 1,000 namespaces and 36 per session, there were
2.9 reads and renewals per lock operation, because a client renewed every attachment for a minute after its last use. Renewals
alone took over 0.6 core per region, against a target of 0.25.

Figures without a list of runs are from one run on a machine with a load average of 20 to 180. There, counts are reliable, and
CPU times are not: contention enlarges batches.

## Idle attachments

| Option | Result |
|---|---|
| Close an attachment when it becomes idle | One more logged command for most acquisitions. Not built. |
| Keep it, unrenewed, until its deadline | A command that reuses it just before the deadline is granted to an attachment that ends, which blocks the lock for a TTL. Not built. |
| **Do not renew it, and drop it after one renewal interval** | A reused attachment has missed at most one renewal. |

Reads and renewals per lock operation fell from 2.88 to 0.49, in runs without watches. On a shape that was not used before (350 equally popular
namespaces, 61 per session, a 5 s TTL, half of the grants read) they fell from 5.08 to 1.02.

The first version measured the interval from the last command that was sent. That was **wrong**: rejected commands extend no
deadline, so a series of them kept an unrenewed attachment until just before its deadline, as in the second option. The interval
now starts at the last request that got a validity.

The server still logs the expiry of an abandoned attachment, because all replicas must agree on when its request IDs are forgotten.
Those expiries now share one command per namespace every 250 ms, in entries that are written anyway under load. Creating, expiring
and reclaiming attachments is 5% of the hot region's CPU in `mixed`.

## One request for several namespaces

**Not built.** A client's renewals already share one frame, which the gateway divides by group. With one namespace per session,
commit `2c1a8f9` used 0.67 core per region with 20 namespaces and 0.62 with 1,000. Encoding, decoding and routing the separate
requests is about a tenth of the profile, and a combined request would still need a name, a status, a validity and an access
check per namespace. It would also need a second renewal path for older gateways.

The waiting calls of the HTTP adapter did send one `RENEW` each, five times a second. They now share one per namespace.

## Wake-ups

`scenario renewals-1000`, cores per region, alternately, on 20 cores of a machine whose other cores ran a fault scenario:

| | Steady | All renewals in one instant |
|---|---|---|
| `2c1a8f9` | 0.68; 0.64; 0.61 | 0.34; 0.35; 0.32 |
| With the changes below | 0.53; 0.42; 0.41 | 0.37; 0.32; 0.32 |

| Change | Effect by itself |
|---|---|
| Renew at multiples of 20 ms on the wall clock | 0.62 to 0.53 core |
| **Quiet clients renew at multiples of 100 ms** | Most of the gain above; not timed alone. A region then gets 400 frames at once, so busy clients are not aligned. The effect of those bursts on a lone client's p99 was not measured. |
| The gateway's reader sleeps between polls while it sees only renewals | Not built: it would delay a lone acquire. |
| **Prefetch the session of a `RENEW`** | Answering fell from 13% to under 5% of the profile, together with the larger batches. |
| **A heap of tables, and a list of those with ended sessions** | None measurable at 200 tables per group: 2.6% against 2.4% of the profile. The loop over the tables was a **wrong guess**; the time goes to scanning their sessions. Kept, because it bounds the cost at 4,096 tables and spreads their scans over time. |
| Both actors of a process tick in the same instant | None: 0.17 core per idle region either way. |
| A `timerfd` in the network poller replaces Go's ticker | An idle region's wake-ups fell from 2,650 to 1,340 per second, and its CPU by 35%, in three paired samples. Rejected without a test under load: ticks, and so heartbeats, would queue behind sockets in overload. |

The target is **missed**. A region with no clients uses 0.15 to 0.17 core, in about 2,900 thread wake-ups per second for ticks,
heartbeats and pings. The 4,000 reads and about 4,900 writes per second on client sockets are 40% of the profile, about 0.17 core.
Their sum is the 0.32 of perfectly synchronized renewals. Reaching 0.25 needs actors that do not tick while they are idle.

## With datagrams and standbys

`renewals` wraps its clients' sockets, so it measures TCP alone. `renewals-steady` has clients with default settings. Those wrote every second renewal to TCP, and each standby's `PING` woke a gateway at a time of its own.
Renewals now [stay in datagrams](client-datagrams.md#slow-paths-and-repeats), and the Go client sends that `PING` at the instants of its aligned renewals. With 2,000 clients in one region, on busy CPUs, both together
lowered the TCP segments above those of an idle cluster from about 2,350 to 1,600 a second. The region used 0.15 cores against 0.21 in one run each, which is within those CPUs' noise.
