# A server's memory

## Problem

In `hot-peak`, a server's RSS was 375 to 390 MiB in 0.7.0, and 282 to 289 in 0.6.0. The target is three quarters of 0.7.0's, with no worse latency or CPU time.

A temporary goroutine wrote heap profiles and the runtime's metrics. The table is a follower with its gateway, with the whole population: 400,000 locks, and about 5,300 connections,
of which half are standbys. The request rate was reduced, on 8 CPUs.

| Part, MiB | Before | After the first two changes below |
|---|---|---|
| Connections: TLS buffers that the ClientHello had enlarged | 20 | 4 |
| Connections: parsed certificates | 15 | 0 |
| Connections: TLS keys and state | 20 | 17 |
| Connections: the gateway's and router's state, frame buffers and datagram keys | 23 | 22 |
| Locks, and their index | 43 | 44 |
| Sessions, and their liveness | 11 | 12 |
| Log entries in memory | 9 | 10 |
| Peer links, directory, watches and the rest | 17 | 14 |
| **Live heap** | **158** | **123** |
| Garbage before the next collection | 158 | 99 |
| The executable's pages | 30 | 30 |
| Goroutine stacks | 3 | 3 |
| The runtime's metadata, the profiler and unused parts of spans | 8 to 50 | 15 |

No snapshot was in any profile, and a connection has no goroutine. So the regression was the standbys: they doubled the connections, at 14 KiB each, and the collector doubled that again.

## Changes

| Change | Gain by itself |
|---|---|
| `ReleaseHandshakeState` frees a connection's certificates and handshake buffers | 35 MiB of the live heap, so 70 of the RSS. The heap has 318,000 objects instead of 488,000 |
| The garbage is four times the scanned heap, within 30 to 100% of the live heap, and at least 48 MiB if that allows | By the heap's goal, 24 MiB in `hot-peak`, where GOGC becomes 80, and 135 MiB in `mass-expiry`, where it becomes 50. With `GOGC=100`, one `hot-peak` on 8 CPUs had an RSS of 296 MiB |
| The closed `net.TCPConn` and the exporter secret are freed, footprints have 15 spans, and a `PING` reuses its response | Not measured by itself. By the profile, about 1 KiB and ten objects for each connection, and a tenth of the allocated bytes |

All three, on an idle machine with 32 cores, alternately:

| `hot-peak` | Before | After |
|---|---|---|
| Greatest RSS, MiB | 379, 379, 391 | 274, 270, 286 |
| p50, ms | 2.67, 2.44, 2.38 | 2.48, 2.48, 2.39 |
| p99, ms | 6.82, 5.56, 5.57 | 5.40, 5.61, 5.56 |
| p99.9, ms | 11.0, 8.3, 8.7 | 8.4, 9.2, 10.6 |
| Maximum, ms | 22, 16, 29 | 24, 28, 48 |
| Server cores | 7.63, 7.60, 7.41 | 7.58, 7.50, 7.53 |

The mean RSS is 0.72 of that before, and the worst run 0.75. The maximum was higher in each pair, and three runs do not show whether that is noise.

**A wrong guess:** fewer objects would shorten the tail. A collection's CPU time fell from 130 to 400 ms to 80 to 230, but one runs for each 99 MiB instead of 158, and the percentiles did not move.

## Options that were not taken

- **A record layer of our own** after the handshake would keep only the keys. That is cryptographic code outside the standard library. Clearing four private fields depends on their
  names instead. Each is checked by name and type, so another Go release costs only memory, and fails `TestReleaseHandshakeStateKeepsUnreadRecords`.
- **A ClientHello without the post-quantum key** would keep the buffers small, and weaken the key exchange.
- **A fixed GOGC of 50** would double the marking where the heap is mostly pointers, as with 60,000 namespaces. There the rule keeps 100.
- **Headroom by the allocation rate** would enlarge the heap exactly in overload, where the limit is twice the steady RSS.

`WatchPeer` still keeps one parsed chain for each distinct certificate. If each instance has its own, that part of the gain is absent.

## Mass expiry

The leader's live heap was 338 MiB, and its RSS 700. Of that heap, the cohort's connections and all standbys made the connections 110 MiB, the tables had 140, and the leader's probes 44,
which was 17 and the copies from growing that slice. No queue had a notable share. The standbys and the probes are new in 0.7.0; 0.6.0 was not profiled.

On the idle machine, the greatest RSS was 833, 721 and 742 MiB before, and 636, 608 and 638 with `ReleaseHandshakeState` and other work on expiry, but the default GOGC. That is 1.04 to 1.09 times the RSS
with the cohort alive. With the new headroom too, one run on 8 CPUs had 465 MiB, where the first had 700. Another, which the busy machine overloaded into three elections, had 642.

The greatest RSS, relative to that before the event, was 1.22 in `catch-up`, 1.13 in `move` and 1.63 in `overload`. Those are single runs on 8 CPUs, with 18,000 operations/s, and `overload` at a scale of 0.3.

## What remains: a restart

With 2 million locks (`paths --run 'large table'`), the leader's peak RSS fell from 595 to 420 MiB, and that of a follower with an empty disk from 387 to 330.
A follower that restarted with its own disk reached 908, 918, 880 and 475 MiB in four runs, and 536 in one run of the earlier code. So it can exceed twice the steady value.

`storage.Open` keeps the snapshot's file (90 MiB) and every later entry in memory until they are applied. The entries were 455 MiB in a large run, and 77 in the small one.
A snapshot is due once the log has four to six times the size of the last one, by a factor that each start draws. So a restart finds anything up to 540 MiB here.

It is no regression. In three alternating pairs on 8 CPUs, 0.7.0 reached 970, 680 and 963 MiB, and this code 944, 474 and 858. Only the steady value has fallen.
Reading the entries as they are applied would bound it. That was [done later](bugs/restart-loaded-the-whole-log.md).

## Small tables

[Small first pages](bugs/small-namespaces-took-whole-pages.md) make the position of a slot depend on a comparison. These are the least times of `BenchmarkApply` in ns per request,
built with the profile, of 90 and 15 runs on a busy machine. The medians were 1.4 to 1.8 times as high.

| Pages | 1,000 locks | 400,000 locks |
|---|---|---|
| One size | 171 | 223 |
| Two sizes, with a branch (kept) | 194 | 229 |
| Two sizes, with a mask and a variable shift | 196 | 236 |

The first version took about 100 ns more with 400,000 locks, without the profile. It had pushed `Edit` over the inlining budget, so the list code checked its result for nil, by loading a cache line that no prefetch covers.
