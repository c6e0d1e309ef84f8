# Slow and lossy links between regions

## Problem

With 3% loss, a TCP connection that carries hundreds of packets per round trip is nearly always waiting for a retransmission. The
[first attempt](#first-attempt-tcp-alone) kept TCP and tuned around it. Its remote p99 was still three round trips, a 2 s spike failed
requests although a relay existed, and constant delay lost a tenth of the remote sessions.

## Design

TCP stays, and carries every message. Copies are added only while a link is impaired. That gives three properties without code of their own:
a healthy link is unchanged, blocked UDP needs no fallback, and a peer of the previous release needs no negotiation. The price is that
TCP's bytes are wasted while the copies do the work.

The sequence is a field of the envelope, so it passes through an older relay. Duplicates are dropped, and order is restored, in the transport.
Ordering per session in the lock table was the alternative. It would change the log format, and leave the gateway's loss detection, the watch
feeds and the discarding of abandoned batches to cope with constant reordering. In the three final runs, gateways sent 0, 4 and 0 batches again.

Erasure coding would need fewer bytes than four copies. It was not built: most links carry less than one packet per 3 ms, where a code has
nothing to combine without waiting.

## Three carriers for the copies

All three ran the same channel logic at the same time, on separate machines under the same link conditions. `docs/operating/links.md` describes the layout
and the load; here the replicas outside the hot region had 3 cores. The striped carriers are commit d141c93, which the next commit removes.
They always send four copies, because reordering among stripes looks like loss. Each row is one run, and gives the p99 in ms of the hot region's remote
acquires. The second run's phases were shorter.

| Run | Carrier | Healthy | 3% loss | And spikes | And 2 s delay (limit 2,770) | Failed requests | Sessions lost | Server cores during loss |
|---|---|---|---|---|---|---|---|---|
| 1 | 32 quic-go v0.67.0 connections per peer, with datagram frames | 328 | 362 | 446 | 11,534 | 122,641 | 202 | 17.6 |
| 2 | 128 of them | 676 | 668 | 987 | 6,849 | 28,753 | 0 | 20.8 |
| 1 | 32 TCP connections with BBR | 244 | 264 | 387 | 7,668 | 40,883 | 0 | 11.4 |
| 2 | 128 of them | 342 | 315 | 416 | 3,342 | 2,031 | 0 | 12.7 |
| 1 | **DTLS** | 254 | 266 | 360 | 2,490 | 219 | 0 | 11.5 |
| 2 | **DTLS** | 264 | 279 | 352 | 2,474 | 115 | 0 | 12.1 |

No load check had a violation, nor did the histories of run 1. Those of run 2 were incomplete, because its links were not restored at the end.

- A loss-based window holds about 7 packets at 3% loss, and a busy link needs about 1,000 in flight at 2.2 s (both calculated). So QUIC
  needs hundreds of connections per peer. With 128, the servers used 21 cores before any fault.
- **Wrong guess:** striped TCP was expected to miss the first target, since a stripe is stalled for about a seventh of the time. It met the first two.
  With ten times the round trip, most stripes are stalled.
- Three of the four striped runs were already sending copies on healthy links. Their handshakes probably made answers late, and the copies kept them
  late. The hedging rule below came later, and might have helped them; the run with 32 TCP connections was free of this and still missed.
- DTLS has no congestion control, so it has a rate limit and a circuit breaker instead. Its key travels in the TLS hello, which leaves one
  place that checks certificates, cluster names and revocation.

## What changed after the first runs

The first three changes were measured together. They took the delay phase from a p99 of 2,490 and 2,474 ms to 2,245 ms, and its failed requests to none.

1. **A long round trip counted as a slow link**, and shrank the gateway's window while the link had capacity. That caused the rejections above.
2. **Losing all copies of one message stalled its lane** until the retransmission: two seconds of run 1 had a p99 of 4.1 and 3.4 s. The wait is now bounded.
3. All four copies left within 9 ms, so one short burst could take them. The last now waits 20 ms.
4. **Hedging on every late acknowledgement fed an overload.** On a machine with a load average of 400, a dev cluster with healthy links sent 705 MB of
   copies beside 290 MB on TCP. Now hedging continues only if the relay's probes overtake the direct ones, which a slow peer never causes. A dev
   cluster on 8 saturated cores (local p99 125 and 163 ms) then sent 13% and 32% of its TCP bytes as copies, in runs of 10 and 15 s. The machines differ,
   so the two figures show only the direction.

One further run of the final comparison was discarded: its script took the previous run's start time, so neither build got any load.

## Workarounds

Renewals no longer use a second connection, and the BBR setting is no longer a deployment step. The switch to BBR, paced renewals, renewals to a silent
leader and the adaptive window remain, because they are what a link has when UDP is blocked or bandwidth is short.

## What remains

- The start of loss costs one stall before copies begin. On the dev cluster with about 300 operations/s, the p99 took 3 s to settle.
- Copies cost CPU and packets, which raised the local p99 on the tunnelled network.
- A step to a round trip of 4.2 s failed 179 requests in one dev cluster run, probably because it is a silence longer than `unreachable_timeout`. The p99 was then 4,243 ms, and no session was lost.
- The circuit breaker has a unit test, but was not measured on a link with limited bandwidth. The simulator does not run the channel.

## First attempt: TCP alone

### Problem

On separate machines, with 3% loss and 2 s of delay on all of one region's links, the p99 of remote acquires reached 63 s and
2,713 remote sessions were lost (`separate-machines.md`, T8). The guess was that TCP's throughput had fallen below the offered rate.

### Reproduction

The dev cluster's emulator has no congestion control, and this kernel has no netem. So three regions (90, 160 and 215 ms apart) ran in
network namespaces, joined by TUN devices and a small program that delays and drops IP packets. It is not in the repository. TCP was the
kernel's. Each region had one replica, three gateways, a voter and one `meridian-bench load` worker, with TLS and disks in memory. A run has
60 s of faults on both links of one region, and 10 s without. About 990 sessions with a 10 s TTL use those links.

| Scenario | Links, besides 3% loss each way | Default congestion control | Operations/s from a gateway to a leader |
|---|---|---|---|
| spikes | a 2 s stall on a random link every 4.5 s | BBR | 75, as on the separate machines |
| delay | 2 s more round trip | BBR | 75 |
| heavy | as spikes | Reno, in place of CUBIC | 1,000 |

**The machine was overloaded by other work** (load average 40 to 130), and four or five runs shared 12 cores. Local p99 ranged from 27 ms
to 11 s. Only large differences mean anything. Earlier runs with more contention were discarded. No run had a violation.

### Causes

1. **The client discarded every slow response.** After 3 s it sent a request again under a new ID, and used only the response to the
   latest. A lost packet stalls its connection for a round trip, so a 2.2 s link has a latency of 4.5 s, and almost no call could finish.
   Unfinished calls accumulated: gateways received 314,000 to 380,000 requests, against 135,000 with spikes. This needs no shortage of
   bandwidth. In the first run the fullest socket had 500 kB in flight and only 9 kB unsent.
2. **Gateways sent each batch again every 5 s**, behind its first copy on the same connection: up to 205,000 times in a run.
3. **The 8 MiB remote window is minutes of a lossy link's throughput.** Reno delivered 43 kB/s at 215 ms, and 3 to 6 kB/s at 2.2 s.
4. **Renewals waited behind lost packets**, and a stall of 3 s made the group unreachable. The gateway then refused the pending renewals,
   so clients ignored the responses that followed.

**Wrong guesses.** Throughput was the cause only with Reno. Renewals never waited behind writes, because they already had the control lane:
`heavy` had a p99 of 60 s and lost almost no session. `spikes` did not reproduce the 20 s of the separate machines (p99 2.5 s before and
2.4 s after, one run each), so that phase is explained only by inference.

### Options

The prototype had every option below. Each row removes one from it. The builds ran in turn, once for each of three seeds; the final
build ran afterwards. Grants and latencies are those of the impaired region's remote acquires, and exclude refusals.

| `delay` | Grants, thousands | p99, s | Sessions lost | Batches sent again, thousands |
|---|---|---|---|---|
| Before (2a54439) | 11.0, 11.9, 14.8 | 66, 61, 62 | 960, 909, 773 | 101, 28, 96 |
| Only the client's timeout, now 12 s | 14.0, 14.9, 14.1 | 15, 15, 18 | 812, 703, 653 | 32, 15, 28 |
| Prototype | 14.4, 13.9, 14.2 | 13, 14, 14 | 127, 79, 430 | 2.7, 2.2, 3.0 |
| with the 5 s timer instead of loss detection | 12.2, 13.5, 13.6 | 15, 14, 16 | 269, 36, 267 | 8.9, 8.7, 13 |
| without the adaptive window | 15.1, 14.2, 13.9 | 12, 20, 14 | 516, 197, 273 | 1.6, 3.6, 4.2 |
| without renewals to a silent leader | 14.9, 13.7, 12.2 | 14, 15, 16 | 208, 194, 457 | 2.0, 2.3, 3.6 |
| without pacing of renewals and leader queries | 12.4, 13.7, 13.5 | 16, 13, 14 | 520, 742\*, 208 | 3.6, 1.2, 3.3 |
| without renewals on a second connection | 12.8, 10.8, 13.4 | 15, 14, 12 | 448, 799\*, 232 | 4.1, 1.8, 3.2 |
| without `TCP_NOTSENT_LOWAT` | 14.3, 12.3, 13.8 | 12, 13, 12 | 181, 687\*, 21 | 2.8, 1.7, 2.5 |
| **Final (a19f5ae)** | 14.5, 12.4, 13.0 | 12, 14, 15 | 239, 80, 171 | 0.5, 0.5, 0.6 |

\* Starved of CPU: the local p99 was 4 to 7 s, and two of these runs lost 1 and 2 local grants.

| `heavy` (about 210,000 acquires offered) | Grants, thousands | p99, s | `unavailable`; `resource exhausted`, thousands | Batches sent again, thousands |
|---|---|---|---|---|
| Before | 46, 53, 49 | 62, 58, 55 | 0, 1, 2; 0, 20, 0 | 205, 67, 144 |
| Prototype | 208, 205, 209 | 2.9, 3.9, 3.3 | none; 1, 4, 1 | 0.6, 0.2, 0.2 |
| without BBR | 127, 95, 138 | 12, 14, 10 | 0, 16, 3; 84, 108, 71 | 15, 3.6, 9.5 |
| without BBR and `TCP_NOTSENT_LOWAT` | 119, 100, 128 | 11, 12, 7.9 | 2, 7, 3; 92, 107, 82 | 12, 2.9, 7.8 |
| without both, and with the 5 s timer | 110, 118, 116 | 13, 12, 10 | 11, 4, 4; 84, 92, 93 | 3.6, 4.8, 7.7 |
| without both, and without the adaptive window | 93, 105, 97 | 17, 19, 16 | 130, 119, 119; none | 8.8, 10, 21 |
| **Final** | 202, 206, 205 | 4.1, 3.7, 4.3 | none; 6, 2, 4 | 0.05, 0.06, 0.05 |
| **Final, without BBR** | 132, 135, 144 | 9.3, 9.1, 8.5 | 2, 1, 0; 77, 75, 67 | 0.3, 1.4, 0.1 |

- **Client timeout.** A gateway answers or refuses within 10 s (15 s before), so the client leaves retransmission to it. Accepting responses
  to earlier transmissions was not built: it would keep the extra load. An acquisition whose attachments keep expiring now fails.
- **Loss detection.** A batch is lost only if a later one was answered. The prototype was expected to beat the timer, and in `heavy` it
  did not: a relay overtakes the direct link's whole backlog, which looks like loss. The final build also waits twice the peak latency.
- **The adaptive window** turns late `UNAVAILABLE`, each of which costs a `CANCEL`, into immediate `RESOURCE_EXHAUSTED`. It starts at its
  maximum; a slow start would refuse bursts on healthy links (not measured).
- **The three changes to renewals** are kept for their joint effect. Removing any one raised the median loss, but the ranges overlap, so
  no single gain is established. The second connection doubles the bytes of renewals on a slow link.
- **`TCP_NOTSENT_LOWAT`** of 16 KiB, with writes of that size, keeps the backlog in the transport's queue, which drops it after 3 s.
  Unsent bytes fell from about 300 to 63 KiB, but latency did not. Rejected.
- **BBR only during loss.** The first version always used it between regions. On a healthy 215 ms link, about 400 small writes per second
  had a one-way p99 of 272, 268 and 264 ms with BBR, and 114 ms on each of three Reno connections beside them. The probable cause is BBR's
  periodic round-trip probe, with a window of four packets. It may also explain part of the remote p99 on separate machines.
- **BBR from a 500 ms round trip too.** `delay` with Reno as the default lost all 990 sessions before (three runs), 750, 746 and 592 with
  the final build, and 635, 331 and 810 with this trigger. Rejected.

`BenchmarkForwardRequests` took 214, 282 and 259 ns per request before, and 219, 263 and 257 ns after. End-to-end local latency could not be
compared on that machine.

### What remained

- With constant delay, sessions are still lost, most of them in the impaired region's namespaces. Its delegation lease uses the same links
  and fell to between 6.6 and 9.2 s, which limits the validity of a renewal that takes 4.5 s at the median.
- The slowest grants take 22 to 27 s. The probable causes are `RETRY` after reordering through a relay, and restarts after a lost session.
- A request that is already in a socket can arrive after it was refused. The client's `CANCEL` has a higher ID, so either order is safe.

### Remote gateways filled a leader's queue

Six remote gateways with 8 MiB windows exceed a 32 MiB queue. In a dev cluster of three regions, each had 50,000 tries of long names in
flight for 10 s, beside a light local client. The builds alternated.

| | Before | After |
|---|---|---|
| Local acquires refused | 707; 1,190; 250 | none |
| Local releases refused | 415, 617, 100 | none |
| Remote releases refused, thousands | 237, 288, 104 | 102, 155, 107 |
| Remote grants, millions | 2.2, 1.4, 3.1 | 2.0, 1.9, 3.1 |

The leader now takes remote batches up to 24 MiB, and local ones up to 56 MiB. A gateway whose batch is refused cuts its window to a third of
its unanswered writes. These two were not measured separately. Dividing the window among all gateways was rejected by calculation: most of
a remote window is on the wire, and twelve gateways would each be limited to about 26,000 requests/s at 250 ms.

## A saturated machine kept itself saturated

On 2 cores, an idle five-region dev cluster took 21 s or more to start and then used both cores. The previous release took 5.4 s and 0.75 cores.
Slow first dials counted as stalls, each stall started probes through every relay, and those dialed the whole mesh.

| Variant, one to three runs on a busy host | Ready, s | Idle cores |
|---|---|---|
| As built | over 21 | 2.0 |
| No datagram sessions | 5.0, 6.2 | 1.1 to 1.3 |
| Subtract 16 times the recent scheduling delay from a stall | 13, over 21, over 21 | 1.9 to 2.0 |
| **That, and no stall without a session** | 7.2 | 1.1 to 1.2 |
| No stall without a session, or for 5 s after an average delay of 4 ms | 6.6, 6.8, 7.2 | 0.8 to 1.2 |

I first blamed the scheduling delay alone, which was wrong.

The heal of a 2/3 split saturated the cores again, for 9 s or more, and holders with a 6 s TTL lost their locks. Ignoring unanswered dials, and
an activity of 3 s instead of 10, changed nothing. Sending no probes or copies while the average tick is over 4 ms late did: the two tests that heal
a partition passed in 29 s each, about as without datagrams (28 and 25 s), where three of four runs had failed. That is one run of each. The figures
from separate machines precede these changes, and a host that withholds CPU may now suspend its copies.

## The shortest delegation duration

These dev cluster runs repeated the faults of the links every two minutes. Each takeover is from one run.

| Duration | Takeover of a cut-off region | Under the faults |
|---|---|---|
| 10 s | 13.3 s | No lease expired in 22 minutes; each always had 6.7 s left. In another 12 minutes, no session was lost and no request failed |
| 3 s | 5.9 s | In runs of 22 and 32 minutes, the links caused no expiry: the longest gap between two renewals was 2.4 s, and a lease had as little as 67 ms left. Leases did expire during 90 s in which the overloaded host made every region change leaders |

## Unencrypted records

The test that sends unencrypted records to an open session failed in 22 of 100 runs, and passed otherwise only because the payload overtook them. The
DTLS library ends a session at such a record. The endpoint now drops every datagram with an unencrypted record that is not part of a handshake.
