# The tail at high rates

## Problem

On 8,000 connections, the p99 passed 10 ms at about 200,000 operations/s, although the servers used only 2.8 of their 4 cores.
The hot region's share of the peak had a p99 of 41 to 51 ms.

## Measuring on a noisy host

Other tenants took between 0 and 10 of the 32 virtual CPUs, and that changed within a minute. One build's p99 at 240,000
operations/s ranged from 9 to 97 ms, so three alternating runs could not resolve 10%. Several series were wasted that way.

What worked was to alternate **within** a run. A temporary build selected its variant from the wall clock, every 200 ms, in all
processes at once. The generator dropped the first 30 ms of each interval, and reported the median over a variant's 10 to 15
intervals of their p50 and p99. Two copies of the reference differed by 3 to 13% in one run, so only a difference with the
same sign in all three runs counts. The method hides rare stalls, such as collections.

## Scheduling changes

p50 / p99 in ms, three runs, each change alone at 220,000 operations/s. The reference is the mean of its two copies.

| Change | Run 1 | Run 2 | Run 3 | Verdict |
|---|---|---|---|---|
| Reference | 3.9 / 6.8 | 3.6 / 6.8 | 4.3 / 7.6 | |
| Peer messages up to 128 KiB are written inline, not 16 KiB | 3.5 / 6.5 | 3.3 / 7.1 | 3.6 / 6.2 | **kept** |
| Two socket writers, not four | 3.3 / 5.5 | 3.3 / 5.5 | 4.2 / 7.7 | **kept** |
| A reader with more than two sockets wakes an idle thread | 3.9 / 7.3 | 3.6 / 6.4 | 3.7 / 7.0 | **kept** for its gain below |
| 16 partial entries, not 4 | 3.4 / 7.8 | 3.3 / 6.7 | 3.9 / 7.1 | no further gain after the first change |
| 64 connections per write task, not 16 | 3.3 / 6.2 | 3.3 / 6.3 | 4.2 / 9.2 | the same |
| 1 partial entry | 5.8 / 9.8 | 5.1 / 7.8 | 5.9 / 10.6 | worse |
| 24 sockets per poll, not 256 | 3.5 / 7.1 | 3.8 / 7.0 | 4.4 / 7.3 | no gain |
| Yield to the goroutine of a log write | 3.5 / 6.7 | 3.7 / 6.9 | 3.9 / 7.1 | no clear gain |
| 2 batches for a congested group, as before, not 8 | 3.8 / 6.8 | 3.8 / 7.2 | 4.5 / 7.7 | no clear difference; 8 is kept |

Added one after another at 280,000 operations/s:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Inline writes | 4.8 / 8.9 | 6.4 / 12.4 | 4.6 / 8.5 |
| and the idle thread | 4.3 / 7.8 | 5.6 / 12.7 | 4.3 / 8.9 |
| and one for each log write (not kept) | 4.1 / 7.5 | 6.2 / 12.1 | 4.2 / 7.7 |
| and two writers | 4.0 / 6.9 | 6.4 / 12.0 | 4.0 / 6.7 |

None of the kept changes had a clear effect at 60,000 operations/s, on pipelined throughput or on handoffs.

All three have one cause: a commit's messages waited behind client sockets. Go polls the network only from an idle processor. A
thread that leaves the poller to run a single goroutine wakes no successor (`findRunnable` in Go 1.26), so peer messages went
unnoticed while other processors slept. The inline limit had been chosen on an idle server, where waking a writer is quick.

## Collections

In the prototype of `event-loops.md`, we logged every request over 8 ms, and every collection, snapshot and slow sync. At 240,000
operations/s, 58 to 70% of the slow requests coincided with only a server's collection, 9 to 14% with the generator's, and 3 to 8% with
a snapshot. A collection took about 40 ms of CPU: each TLS connection keeps 11 kB in 55 objects.

| Change | Effect |
|---|---|
| The leader reuses its proposal buffer; the Raft library copies it anyway | removes 19% of the leader's allocated bytes, by profile |
| A peer connection's read buffer keeps one size | removes 9% of the leader's, and 17% of a follower's |
| A busy server lets up to 256 MiB of garbage accumulate, for one collection in 5 s (commit `cb44419`) | **Removed**; see below. RSS at the hot region's load rose from 224 to 239 MiB to 344 to 403 MiB |
| Members' snapshot intervals differ by up to half | reasoned, not measured alone |

**The larger heap did not pay.** `GOGC=1000` lowered the prototype's p99 from 11.9, 12.0, 14.2 to 11.1, 8.7, 6.4 ms.
On the old code it gained nothing: 11.2, 9.7, 9.4 against 10.1, 12.5, 9.6.
With the scheduling changes, 12 s runs at 240,000 gave 8.7, 10.0 and 11.5 ms with the larger heap, and 12.9, 10.2 and 9.5
without; both follow the host's load. Meanwhile RSS under single-use names rose from 60 to 360 MiB.
Collections hurt the prototype, whose threads competed with the collector, and that did not carry over.

## The generator was the limit in bursts

With the servers on their own CPUs, the hot region's p99 was 21, 21 and 32 ms, and the generator's own lag had a p99 of 15, 12 and
27 ms. It had one pacing thread per 25,000 arrivals/s of the *mean* rate, and bursts have four times that. Sized for the burst (at `84bb38b`),
the lag was 5.4, 4.0 and 3.6 ms, and the p99 16, 20 and 16 ms; the one undisturbed 12 s run had 9.7 ms. So most of the earlier
41 to 51 ms was the measurement, not the product. The target of 5 ms is still missed.

The generator's heap now grows with its allocation rate, to a sixteenth of the machine's memory. The peers run with the same generator.

## Together

The highest rate with a p99 of 10 ms, in thousand operations/s, on two machines, alternately:

| | First machine | Second machine |
|---|---|---|
| `2a54439` | 119, 168, 192 | 200, 218, 32 |
| `84bb38b` | 161, 192, 283 | 259, 200, 154 |

On the first machine both used the new generator. The host withheld CPU during the low runs. On the first machine the baseline
`798cdef` had a p99 of 44, 30 and 26 ms at 200,000 operations/s, against 12.6, 12.3 and 7.2 ms; 1.05, 1.44 and 1.20 million
pipelined operations/s against 1.25, 1.48 and 1.55; and 788, 979 and 897 handoffs/s against 835, 870 and 961, which is no gain.

At `89cacb2`, without the larger heap and on a quiet host, the rates were 259, 259 and 283, against 48 for ZooKeeper in all three runs.

**Wrong guess:** a 40 ms stall once in every run was taken for segment zeroing, then for a leader's timer. It was the end of the
closed-loop warm-up, which the temporary log had not excluded.

## Open: memory in overload

`scenario overload` peaked at 1,282 MiB on one replica, where an older commit had 367. We blamed the larger heap, but without it
the peak was still 1,185 MiB. One run each on a noisy machine gave 567 MiB at `2a54439`, 792 at `2bf1726` (before the changes in
this entry) and 722 at `89cacb2`, with a goodput of only 39, 68 and 51%.

Heap profiles at the greatest live heap, on 4 cores, did not reproduce that peak. The generator offered only about twice the capacity, and the goodput was 32 to 46%.

| Build and scale | Greatest RSS, MiB | Growth | Greatest live heap, MiB |
|---|---|---|---|
| After 0.6.0, 0.25 | 275 | 2.0x | 114 |
| 0.6.0, 1 | 457 | 1.7x | 199 |
| 0.6.0, 0.1, with all 1,000 pollers and 100 stalled watchers | 231 | 2.2x | 108 |

The RSS was twice the live heap, which is the collector's goal, plus 15 to 60 MiB. No single queue holds the growth. The leader's profile at the full scale had 191 MB:

| Holder | MB | Bound |
|---|---|---|
| The lock table, with the pages that were copied for a snapshot | 68 | The locks that are held. At a tenth of the scale its records still took up to 31 MB, so we infer that the flood holds some 400,000 locks whose releases wait behind its tries |
| Responses that clients have not read, in the output queue and again in the socket's buffer | 31 | Reading stops at 1 MiB, and the connection is closed at 64 MiB. **Each connection has its own, and nothing bounds their sum** |
| Input of connections: TLS records, frames and submissions | 28 | Per connection |
| Messages from peers | 12 | The flow control windows |

The 8,000 clients connected 20,347 times in that run, and a replaced connection stays open for 1 s. Output is the likely cause of 1,282 MiB, with a
generator that fills the queues of all 148 flooding and stalled connections, but that is not shown. The work on overload should first profile that run on 32 cores.
A budget for each identity's unread output, and releases that overtake tries, would bound the two largest parts. Neither is a contained change, so neither was built.
