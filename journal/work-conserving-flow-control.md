# Flow control that uses an idle leader

## Problem

A group with two identities ran all bulk requests at a fixed 16 MiB/s, and charged each read for its largest response. An identity that only held one
lock cut pipelined writes to 274,000/s, gets to 29,000/s and listings to 250/s. Every benchmark had one identity, so none showed it.

## Options

| Option | Assessment |
|---|---|
| Throttle only once another identity has been delayed | Its first request in each episode waits behind 6 MiB, so its p99 is that wait. Not built. |
| Let the latency alone set the rate, for all shared groups | Peak throughput needs a queue of 30 ms, so four pipelining identities would throttle each other. Not built. |
| Measure the delay at the leader | It misses the sockets and the gateway, and the leader does not decode batches. Not built. |
| Refund each read after its answer | The window still holds one page at a time. A ratio of real to estimated cost scales both the rate and the window. |
| **Throttle only beside interactive requests, with a rate that follows the latency, at real cost** | Chosen. |

Whether a request is interactive depends on its connection, and not on its class: the first runs of a flood are sparse in every tick. A rule per
identity would have let one batch job remove the protection of the same service's other instances.

## Results

The commit before the change and the change ran alternately, three times each, on 32 cores. The host withheld 180 to 290 s of processor time from the
first run of each and from the last run of the change. All runs are shown, in thousands per second.

| Workload | Other identities | Before | After | Which part gains |
|---|---|---|---|---|
| `compare`, pipelined operations | three, which pipeline too | 259, 274, 274 | 1,204, 1,336, 1,534 | no throttle |
| `paths`, cycles with 4 KiB values | one holds a lock | 3.5, 4.1, 4.0 | 13, 19, 23 | no throttle |
| `paths`, get and validate | one holds a lock | 23, 29, 29 | 84, 89, 94 | no throttle |
| `paths`, listings of 10 locks | one holds a lock | 0.25, 0.26, 0.25 | 7.8, 8.7, 10 | no throttle |
| cycles with 4 KiB values | one acquires 1,000/s | 4.2, 4.2, 4.3 | 4.9, 11, 6.3 | the rising rate alone |
| get and validate | one acquires 1,000/s | 30, 29, 30 | 62, 58, 59 | real cost and rate |
| listings of 10 locks | one acquires 1,000/s | 0.24, 0.24, 0.25 | 4.2, 4.2, 4.2 | real cost and rate |

The acquiring identity's p99 beside the listings rose from 4.2, 3.1 and 1.6 ms to 6.5, 3.1 and 2.5 ms.

`noisy-neighbor --scale 0.3` had no failed request, lost grant or election in any run. Of its ten floods, 5, 3 and 5 kept the others' p99 within twice
the normal value before, and 7, 6 and 7 after.

## Wrong guesses

- The simulator's failures under floods of listings, 5 in 67 seeds, were not caused by large pages. Each listing is a run of its own, so each rejected one
  was a delivery of its own, and 200,000 of those per second saturated the gateway. Consecutive rejections now share a delivery.
- The window first grew with the measured commit latency at every rate. A queue then enlarged its own window, and a model of the leader showed
  waits of 5.2 ms. With the latency from before the flood, the longest is 2.7 ms, at 88 to 100% of the leader's capacity.
- A connection's bulk cost was first forgotten after 64 KiB of sparse cost. Each group has its own sparse allowance, so with three groups a pipelining connection
  looked interactive between its bursts, and four identities got 1.2 to 1.4 million operations/s. With 4 MiB they got 2.33, 2.29 and 2.41 million.

## Work that no window covers

A frame of 2,000 watches or status queries occupied the router for 1.7 to 3.9 ms, and closing a connection with 18,000 watches for 13 ms. That work now runs in slices.
In three later runs, which did not alternate with the earlier ones, the others' p99 beside floods of watches was 5.4 to 6.9 ms instead of 10 ms or more, and beside status
queries 13 to 14 ms instead of 18 ms or more. The normal p99 is about 3.5 ms. Status queries and listings still exceed twice that, and neither was profiled.

## Floods of status queries and listings

A later profile showed the cause in the gateway's readers, and not at the leader. A request with a nested message is validated by reflection, and takes about 3 µs. A reader handled a whole read of
64 KiB before it checked the identity's budget, so the other connections of that reader waited 10 ms. The budget also charged such a request like a `PING`.

A reader now checks the budget after every 2 KiB, and a paused connection continues on a goroutine of its own. A nested message costs 384 more, and the burst fell from 50 to 10 ms. These three were measured only together:
`noisy-neighbor --scale 0.3`, alternately with a85943e, on an otherwise idle machine with 32 cores. The host withheld 8% of the CPU from the first run.

| Flood | Others' p99 before, ms | After | After, as a multiple of the normal p99 |
|---|---|---|---|
| Status queries | 21.5, 12.3, 13.3 | 5.6, 5.1, 5.1 | 1.8, 1.7, 1.5 |
| Listings | 14.9, 10.2, 10.8 | 6.4, 6.7, 5.4 | 2.1, 2.0, 1.9 |

The price is a limit of about 25,000 listings, polls and admin requests a second, for one identity at one gateway.

Two more changes were tried for listings, with four floods in one run on 12 cores of a busy machine, and the logs in memory.

| Change | Others' p99, ms | New connections of 2,400 clients |
|---|---|---|
| None | 8.7, 5.1, 7.7, 8.2 | 2,816 |
| The rate of reads also falls while writes are slow. Rejected: commit "Lower the rate of bulk reads while writes are slow" | 7.2, 5.9, 6.1, 21.5 | 3,776 |
| **Listings do not count as a gateway's load** | 6.1, 5.6, 5.9, 5.6 | 320 |

Each listing is a run of its own, so steering had seen the flood as most of the region's load, and moved the other identities' clients to balance it.

In one run of all ten floods on those 12 cores, with the busy disk, seven stayed within twice the normal p99. Acquires had 4.4 times, stale releases 4.2 and gets 11, most of it in their first second.
Before these changes, three had stayed within it there. Those three floods were not profiled, and not repeated on an idle machine.
