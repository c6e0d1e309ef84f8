# Moves that do not disturb their neighbors

## Problem

While the servers doubled, the p99 was [3.9 s, with rejections](growth-under-load.md). The target is 50 ms throughout.

`scenario growth-one-region --scale 0.3` reproduces it with 90,000 operations/s, 600,000 locks and 128 namespaces. It probes namespaces that stay, in both groups.

## Causes

| Cause | Change |
|---|---|
| A round started all of its moves at once, so half of the region's load paused together | A round moves 2.5% of the load per second |
| The destination logged up to 8 MiB of chunks at once, and each request waited until they were applied | Chunks wait at the leader, and about 256 KiB are logged at a time. A frozen table's last changes go first |
| By the client's backoff, a call is logged and rejected about seven times in a pause of 380 ms, and then ends up to 96 ms late | The gateway holds the first `RETRY` until its directory shows the end of the move |

The source encodes in the background, from a copy-on-write capture, and has always copied before the freeze. Neither needed a change.

## Results

All servers and the generator shared five cores of a busy host. Latencies are in ms, and each cell is one run.

| One region | Before | With the first two changes |
|---|---|---|
| p99 before the moves | 31 | 20 |
| p99 during the moves; in their worst second | 221; 246 | 30; 39 |
| p99 of a namespace that stays, at the source; the destination | 69; 162 | 24; 20 |
| From the first move to the last, s | 1 | 20 |
| Greatest RSS, relative to before | 1.05 | 1.29 |

The changes were not measured separately. The third has only unit tests and the simulator.

With five regions at a fifth to a quarter of the load, namespaces that stay had a p99 of 23 to 47 ms in four runs. The load's own p99 was 180 to 475 ms during the moves, but 47 to 197 ms before
them, so those runs cannot show whether the target is met. They exposed [a window that was too small](apply-slices.md#a-window-that-starved-pipelining-clients).

**The cost:** a group that is already overloaded gets its relief over 20 s, and not at once.

**Wrong measurement.** The first probes used one namespace per group. With 1,000 requests/s it was probably moved itself, and reported 450 ms.

## Rejected, by reasoning

| Option | Why not |
|---|---|
| Hold the requests at the gateway | Their age counts against the lifetime of tombstones, and they must stay in order. A held response needs neither rule |
| Hold the responses at the source | A lost leader would leave the calls to their timeout |
| Pace at the source's freeze | It cannot tell a drain, which must be quick, from a balancing move |

## What stands in the way of a pause of 250 ms

The pause is round trips, and does not depend on the table's size. It has one to the destination for the last changes, the report to the global leader, its commit, the directory's way back, and
the request's way to the new owner. The emulated distances give these floors, in ms, for a client in us-east:

| Global leader | us-east | eu-central | ap-northeast | sa-east | ap-southeast |
|---|---|---|---|---|---|
| Within us-east | 90 | 230 | 250 | 290 | 380 |
| To eu-central | 270 | 410 | 430 | 470 | 560 |

One run of `scenario move` paused for 719, 466 and 527 ms with 100,000 locks, and for 336 ms in a change of policy, which copies nothing. So the target needs a transfer without the
global log: a move that authorizes the destination in advance, with a takeover and an abort that fence both groups. That was not built. A global leader near the busiest region would
shorten the pause too, but lengthen the takeover when that region fails.
