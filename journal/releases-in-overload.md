# Releases and local clients under remote overload

## Problem

After [a heal on 255 machines](where-the-time-goes.md#faults-in-the-second-run), 322 handovers of an election set left their elections without a running leader for 5 to 25 s.
The new owner's own clients had a median of 0.2 to 1.3 s, against 12 ms before.

Flow control had been built against few heavy connections. This load was thousands of ordinary ones, so all of it was sparse.

## Method

`handover-in-remote-overload` and its local variant model that in the simulator: 200 connections per gateway send twice what a leader of 10,000 requests/s can apply.
Two clients of the same identity then hand a lock over. The tables are from a longer version of it, with eight handovers after 4 s of overload, a local caller of the same identity, and seed 1.
The fleet's run itself was not traced, so the model shows a sufficient cause and not necessarily the only one.

## Where a handover waited

1. **In the gateway's backlog, for up to 5 s.** It absorbs bursts, and under sustained overload it stays full. A release was accepted where an acquire was not, but waited as long, and expired like one.
2. **At the leader, behind 512 KiB of every gateway.** That is seconds of work for a slow leader.
3. **In the bulk window.** An elector that sends its campaigns again is bulk. A remote bulk window shrinks to 24 KiB when latency is high, even if sparse requests cause that latency.
4. **All of that twice.** A waiter that has been silent gets an offer, and answers it with an `ACQUIRE`. The lock is held meanwhile, which is why `meridian status` did not count those elections.

## Results

Each row includes the ones above it. Latencies are the local caller's, in remote overload. They were 2.5 and 3.4 ms without load.

| Change | Handover, remote; local overload, s | Local p50; p99, ms | Requests/s |
|---|---|---|---|
| None | 4.1 to 9.4; 5.4 to 17.1 | 180; 393 | 7,700 |
| Remote writes use the log window | 4.7 to 11.1 | 931; 1,295 | 6,700 |
| Its minimum follows the leader's speed | 4.6 to 5.8 | **7.0; 15** | 6,200 |
| A late release sheds its identity's backlog, and shrinks the sparse window. The bulk window is at least the sparse one | 1.1 to **over 30**; 0.5 to 1.4 | 8.7; 20 | 7,000 |
| A connection keeps its first run | 1.4 to 3.8; 0.9 to 1.4 | 8.1; 20 | 7,400 |

In the kept design, the leader's report of overload shrinks the sparse window instead. Over 20 seeds of the final scenarios, the first handover takes 1.5 to 2.7 s, and the second 0.2 to 1.6 s. Those runs shed after 80 ms, and the kept build does so after 60.

## The heal on processes

`region-return --scale 0.05 --server-cores 2`, on five CPUs of a busy machine, with the logs in memory. The new owner's replicas sleep for 700 ns per applied byte, and its leader a quarter longer, so its capacity is about the returning load.
The runs are in this order. The other regions' p99 before the cut was 19 to 32 ms. No run had an election or lost an unrelated lock.

| Build | New owner's own p99, ms | Returned operations/s | Their median in the last 15 s, s | Failed requests, thousands |
|---|---|---|---|---|
| Before | 205 | 7,800 | 1.4 to 2.2 | 45 |
| The changes above | 74 | 4,300 | 0.33 to 0.36 | 98 |
| And [the window by service time](window-by-service-time.md) | 51 | 5,500 | 0.3 | 83 |
| Before | 254 | 7,900 | 1.2 | 46 |
| The same as the third | 61 | 6,600 | 0.16 | 71 |

**The returning clients pay for it:** they complete 17 to 30% fewer operations, and get rejections where they waited for over a second. The failures include about 4,500 a second during the cut.

## Wrong guesses

- **A minimum of 2 MiB/s for the log window is harmless.** The modeled leader applies a quarter of that, so the minimum raised the latency that enlarged it.
- **Rejecting whatever has waited 80 ms.** A connection with one request then left the round-robin order before its turn, every time. Connections that always had a newer request kept theirs.
- **Shrinking the window only once a release is late.** In 1 of 20 seeds the gateway took the leader's queue for a slow link. That has a short backlog and a window of 3 s, so no release was late at the gateway.

## Not built

| Option | Why not |
|---|---|
| A release overtakes its connection's acquires, which are retried | A pipelined client's acquires would be retried without end, and never rejected, so it would not pause |
| A backlog of 100 ms at all times | A burst of 50,000 acquires, or the requests of one election, would fail |
| Shrinking the window by latency alone | A lossy link has a high latency with no queue, and would lose its throughput |
| The log window for local sparse writes too | Smaller entries lower the capacity. A group at 90% that had once fallen behind would stay overloaded |
| Turns by connection for remote writes | With thousands of connections, nearly every request would become a part of its own |
| Priority for the answer to an offer | A gateway cannot tell it from another waiting acquire without a new field, which a flood could set |

## Pausing an election set

The planner cannot time a handover from its request, because that includes the application's time to stop. A service that needs 3 s for that would have balanced three times as slowly.
So it compares the locks that a member holds with the leaders that it reports, which also shows a late grant. The expected failure had modeled a late release as work that does not stop.
Its replacement, `TestBalancingPausesAfterSlowHandovers`, has late releases and late grants, and another test shows that slow work pauses nothing.
