# Packets in an overloaded region

## Question

On separate machines the hot region [completes less when it is offered more](time-after-the-safety-fixes.md#above-the-peak). One machine cannot show that, because its packets cost far less.
Does the throughput hold if replicas serve no clients, or if the region handles fewer packets?

## Method

The hot region alone: 5 replicas, 8 separate gateways and 40 generators, with 4 cores each. Its 180,000 operations/s run throughout, and 1,000 connections add the rest for 10 s.
One replica lacked half of its cores in every run. Fourteen earlier runs started with a leader whose tunnel sent only 183 MB/s in a later test, against 541 for the final one, so they are omitted. Their unchanged build completed 473,000 to 613,000 of 1,100,000.

## Cause

The tunnel and the kernel used more of a follower's machine than Meridian did. Slow answers move clients to TCP, where each request is still a packet and acknowledgements add more.
Appends wait behind those packets, commits slow down, and the log stays at its 16 unapplied entries.

## Options

Thousands of completed operations/s, of 1,100 offered:

| Build | Runs | Kept |
|---|---|---|
| Unchanged | 555, 533, 553, 542, 507 | |
| **A Go client spaces its writes while local answers are slow** | 750, 716, 762 | No: 60bd56b41, reverted |
| Its prototype, which spaced all writes from 24 ms, renewals included | 813 | No |
| Replicas have no `client_address` | 793 | A workaround |
| Replicas redirect all clients once the leader is overloaded | 534, 621 | No. The throughput rose only after several seconds |
| Replicating counts as a tenth of the region's load, so clients leave earlier | 535, 517 | No |
| Followers apply in slices of 2 ms | 519 | No |

That build alternated with the last two unchanged runs. The p99 of the added releases fell from 4.7 and 4.9 s to between 1.0 and 2.0 s. No run lost a lock.
At 550,000 offered, both builds completed all, with a p50 of 36 ms before and 38 after, and a p99 of 125 and 94.

## Why it was reverted

A request can wait up to 16 ms at the client, but only while the average latency is six times that wait. But a session whose namespace had moved to another region still counted as local.
An independent model-run test showed that, while such a session stays busy, the client's local acquires take 8 to 9 ms at the median instead of 1. A move is more common than six times the peak, so the change was undone.
It can return once a client knows its owner's region, or for a limited time after its last fast round trip.

## What remains

- **Even with that change, at 3,000,000 offered, about 440,000 complete**, against 330,000 before, in one run each. That is still less than at 550,000. It was not profiled.
- The expected failure, `TestSaturatedCPUsKeepTheirGoodput`, charges each client frame to the replica on its gateway's machine. With separate gateways, the simulated goodput holds.
- In the scenario `overload`, its goodput was 61, 55 and 55%, against 66, 59 and 53% in 0.7.0.
