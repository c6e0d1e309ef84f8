# One flow controller

## Problem

All clients of a gateway shared its windows, and a flood waited in front of them at the leader. On real processes at 2c1a8f9:

- A flood of acquires or releases made another identity's acquires fail.
- An identity limited to 100 requests/s got 3.9 million stale releases logged in 2 s.
- 192 concurrent listings, and 900 concurrent `ResignTo` calls, were rejected.
- Each idle watch was read again, with its value, every 2 to 3 s.
- An acquire that had failed in a partition took its lock after the heal.

`TestNoisyNeighbor` and `TestAbandonedAcquireHasNoEffectAfterAHeal` show each of these.

## Design

`docs/design/architecture.md` describes the result. These alternatives were rejected by reasoning, and not built.

| Option | Why not |
|---|---|
| Fair queues at the leader only | The flood still fills the sockets, the log pipeline and the processors in front of them. |
| One delay-based window for all traffic | At peak, latency rises with the packet rate and not with the window. The window would shrink under ordinary load. |
| A small window at all times | Peak throughput needs tens of thousands of requests in flight. So the leader reports whether the group is shared. |
| Releases that overtake their connection's acquires | An owner ignores a command with a lower ID than its session's last, so each overtaken acquire would be retried. |
| One backlog for both classes | After an election, ordinary clients' requests would drain at the bulk rate, for seconds. |
| A fixed extra rate for releases and renewals | Any value is either an escape from the limit or too low for an identity with many sessions. |
| A deadline in each batch, against late acquires | On a link with 2 s of delay, batches that are still awaited arrive just as late. |

The price is that a shared group is not work-conserving: pipelined traffic gets about a sixth of the leader's capacity.
[A later change](work-conserving-flow-control.md) removed that.

## Choosing the limits

`meridian-bench scenario noisy-neighbor --scale 0.3` with floods of 3 s, on 32 otherwise idle cores, one run of each variant of 9604522.
The figures are the other identity's local acquire p99 in ms, whose normal value was about 3.

| Shared window and rate | Acquires | Large values | Releases | Renewals | Pings | Status | Gets | Listings | Idle watches | Busy watches |
|---|---|---|---|---|---|---|---|---|---|---|
| 48 KiB, 32 MiB/s | 6.1 | 4.6 | 11.8 | 4.9 | 3.8 | 9.7 | 9.2 | 7.4 | 7.2 | 22.5 |
| 24 KiB, 16 MiB/s | 5.9 | 4.1 | 6.4 | 4.4 | 4.4 | 9.2 | 5.4 | 5.6 | 5.6 | 9.2 |
| and a quarter of the page size, rejection rate and watch allowance | 5.1 | 3.7 | 5.9 | 3.6 | 3.2 | 7.7 | 5.4 | 4.6 | 5.6 | 4.4 |
| and 12 KiB, 8 MiB/s | 5.1 | 3.5 | 5.6 | 4.6 | 4.0 | 9.2 | 4.6 | 4.6 | 5.4 | 4.9 |

The second row was chosen, with half of its watch allowance. A lower rejection rate would hold a bursting client's own renewals in its socket for seconds.

## Beside the release

2c1a8f9 and 36262a5 ran alternately, in this order. The later commit has other changes too. The host withheld processor time from the last three runs.

| Build | Floods within twice the preceding p99 | Pipelined, thousand operations/s | p99 at 60,000 operations/s, ms | Time withheld, s |
|---|---|---|---|---|
| 2c1a8f9 | no result: a node stopped answering | 1,792 | 3.3 | 2 |
| 36262a5 | 7 of 10; releases 2.3x, busy watches 2.2x, status 3.8x | 1,621 | 3.1 | 1 |
| 2c1a8f9 | no result | 1,634 | 34 | 11 |
| 36262a5 | 7 of 10 | 1,029 | 46 | 1,031 |
| 2c1a8f9 | no result | 1,127 | 15 | 370 |
| 36262a5 | 6 of 10 | 1,066 | 15 | 210 |

No run of the later build had a failed request, a lost grant or an election. Status queries and releases were limited further
afterwards, which was not measured on a quiet machine. With a load average above 100, pipelined throughput was 598, 594 and 606
thousand operations/s before, and 513, 526 and 784 after. **So a loss of 5 to 10% is not excluded.** `BenchmarkForwardRequests` took 184, 210
and 216 ns per request before, and 190, 210 and 180 after, with the same number of allocations.

In one run of `full-group` on a busy machine, the filling identity was refused at 670 MiB and no other request failed. The other identity's
p99 was 25 ms while the group filled, against 7 ms.

## Wrong guesses

- **Slowing the reads of every connection with many rejections.** With one identity, `overload` then had a median refusal of 35 ms instead of
  0.2 ms, and had not recovered after a second (one run each). Rejections now count only while another identity is active.
- **Pacing with a burst of one window.** Only a reply or a tick wakes the router, so a quickly answered page was followed by a wait for the next
  tick. A local group now accumulates a tick of credit.
- **A backlog bounded in bytes.** It took 100,000 listings, far more than can be served before they expire. It is now bounded in cost too.
- **A remote window of rate times round trip.** In the simulator, a flood filled a 100 Mbit/s link and delayed others by up to 2 s. The window
  now follows the queueing delay. Watch updates that a leader pushes over such a link are still not controlled.
- **An exclusive window of 3 MiB.** Goodput in `overload` was 0.65 to 0.79 of capacity. With 6 MiB and cheaper rejections it was 1.4, in one noisy run.
- **A shared window that covers only the network's round trip.** In a model of the controller, a commit of 5 ms limited writes to 24 KiB per commit,
  under a third of the rate. Renewals wait for ticks, so with bulk traffic from 15 gateways a connection renewed about 3,000 sessions per second.
  The windows now add the measured commit latency, up to 20 ms, or two ticks. The effect on another identity's p99 was not measured on real processes.
