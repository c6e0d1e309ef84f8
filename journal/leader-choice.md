# Choosing a leader under load

## Problem

[On 255 machines](where-the-time-goes.md), an overloaded group handed over every 2 to 5 s, sometimes to a slower machine. After a leader was killed, its successor was a slow machine or kept all of its
clients, and the backlog lasted 6 to 8 s.

## Handovers

A leader compared its round trip with its followers'. But a backlog lengthens the round trip of whichever machine leads.

| Option | Assessment |
|---|---|
| No handover while the leader is saturated | A leader whose host withholds CPU saturates too, and that is when a handover gains most. Not built |
| The record of each replica's round trip as leader | It existed. It lets every machine lead once, which is up to four handovers in the worst seconds |
| **The time to apply the same log, per byte** | Kept. Every replica does the same work, and the wall time includes what the host withholds |

At 45,000 operations/s on five busy CPUs, the leader needed 18 to 59 ns per byte and the followers 13 to 62, in windows of 0.8 s. The leader's median was about 1.25 times theirs, for its responses. So a saturated leader
requires a factor of 1.75. A slow network still counts, by the shortest round trip less the leader's longest pass.

Single windows differed by a factor of two between equal machines. The evidence had been summed over whichever follower was best in each window, which such noise favors. Each follower now has its own sum.

In `sessions-outlast-local-overload` and its remote variant, 37 of 40 seeds had a handover within 6 s without the rule, and none with it.

### A surge

[After a heal](where-the-time-goes.md#faults-in-the-second-run), equal machines still handed over twice. That leader's loop had needed 1.55 times as much wall time as CPU time, beside its own tunnel. With the 1.25 for its responses that exceeds 1.75.
This is an inference: on one machine, `region-return` caused no handover with or without the change.

A machine that becomes slow applies no more writes than before, while an overloaded one does. So the factor is 3 while a saturated leader applies a quarter more than its usual rate. That average follows within about 30 s.
Never handing over during a surge would keep a machine that only the higher load shows to be slow. A slow rise of the load is not covered. The run's two elections without a handover remain unexplained.

## The order of campaigns

The first follower campaigns at once after a leader's exit, and each further one 30 ms later. Ranks that every follower computes itself can be equal, which splits the votes. So a busy leader sends one order with its probes.
A follower moves forward only if it is 1.25 times as fast, since the followers learn of a change at different times. `fast-follower-succeeds` tests the order. Its first version slowed three of five machines and failed: a median round trip singles out only a minority. The apply time has no such limit.

## A new leader's clients

Its gateway used to wait for three windows, and then moved 70% of the excess. It now plans all of the moves in the tick in which it learns that its node leads. In the model of 13 gateways, at most 3 of over 15 machines remain after 0.6 s.
The limit is the pace of redirects, 100 per second and machine, because a client may need a handshake. A redirect to the client's standby would need none, but a gateway does not know where that is.

Neither of the last two changes was measured on separate machines when it was made. On five shared CPUs, no replica is faster than another.

## Goodput

With [a sleeping apply](renewals-in-overload.md#method), a capacity of about 24,000 operations/s and 36,000 offered, no build handed over, and none collapsed as the 255 machines had, to under half.
The handovers, each of which sends all unanswered batches again, are therefore the probable cause of that collapse. That is not proven.
