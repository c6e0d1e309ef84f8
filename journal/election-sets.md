# Election sets

## Problem

With ten instances and 1,000 plain elections, the first instance led all of them, and a rolling redeploy made 10,000 handovers.
The target is 12,000 elections on 100 instances, each a candidate for all: 1.2 million candidacies.

## Options

Only the last was built. The figures for the others are calculations.

| Option | Assessment |
|---|---|
| Every candidate queues, and a planner names successors | 1.2 million replicated waiters. Each restart logs 12,000 acquires and drops 12,000 waiters in one command, next to the handovers whose latency counts. |
| Declarations and the plan in the replicated state | A format change. Any later change of the algorithm would be one too, and a planner bug could make replicas diverge. |
| Rendezvous hashing in the clients | Loads are binomial: 120 with a deviation of 11, so about a quarter of the instances miss the 10% band. |
| An elected client as the planner | No server change, but it needs a feed of all holders, and a frozen planner stops all handovers for a TTL. |
| **Soft state at the regional leader, which members poll** | 12,000 waiters, no format change, and 2.3 MB of accounted memory. Idle cost: one read per instance per second, and one pass. |

The reply to a poll is the whole assignment, and the event only means "poll now". The poll is also the proof that a successor is alive.
One standby stays queued, so a crash needs no planner. Standbys come from rendezvous hashing, whose unevenness is harmless there, and which
lets a new planner choose the standbys that are already queued. Loads within 5% are left alone, so the scatter of a crash causes few further moves.

## Measurements

`meridian-bench scenario election-set`, on 32 cores with a load average of 57 or more from other work.

| Run | Even after, s | Handovers per election | Handover p50; p99, ms | Plain acquire p50; p99, ms |
|---|---|---|---|---|
| Trial | 0.65 | 1.97 | 7.5; 34.1 | not measured |
| 1 | 0.78 | 1.97 | 6.5; 19.7 | 3.0; 15.2 |
| 2 | 0.47 | 1.97 | 6.3; 17.4 | 3.1; 16.4 |
| 3 | 1.32 | 1.97 | 9.4; 37.6 | 7.5; 43.8 |

The plain acquires were added after the trial, to separate the machine's noise from the mechanism. The handover p99 follows theirs.

A pass over the settled set first rebuilt every assignment: 1.4, 2.9 and 3.3 ms in `BenchmarkPassOverSettledSet`. It now ends once it has seen that
no holder or member changed: 1.4, 1.4 and 1.7 ms, measured alternately. The runs above precede that change.

### On an overloaded machine

| Planner timeouts | Load average at the start | Even after, s | Handover p99, ms | Plain acquire p99, ms |
|---|---|---|---|---|
| Fixed | 301 | 7.1 | 74 | 75 |
| Fixed | 533, rising to 1,151 | 51.6 | 233 | 208 |
| Fixed | 1,151 | 21.5 | 94 | 160 |
| Fixed | 564 | 2.4 | 76 | 118 |
| With a grace period | 149 | 3.1 | 141 | 299 |
| With a grace period | 487 | 12.4 | 146 | 227 |
| With a grace period | 758 | 8.3 | 143 | 259 |

The second run lost 11,635 grants, for causes that were [found later](overloaded-benchmarks.md), and was stopped after 90 s. The others lost none and made 1.97 handovers
per election. None had a safety violation. These runs are too noisy to compare the two variants; the deterministic test below does.

## Wrong guesses

- A fixed timeout of 500 ms for a successor livelocks when every poll is late, because each replacement adds campaigns. With 20 members that each poll
  every 1.2 s, 24 s brought 14,776 campaigns and 51 of the 950 handovers. With a grace period of twice the lower quartile of the members'
  delays, they bring 3,849 campaigns and 949 handovers (`TestDelayOfAllPollsCausesNoFurtherCampaigns`).
- A member was asked to poll only when its assignment changed. A standby that becomes the target has the same assignment, so it did not confirm
  for up to 1 s, and replacing a frozen successor took that much longer. The planner now asks each new target.
- Identifying a member by its session does not work: an instance with no campaign has no attachment, and an attachment can expire while its instance lives.

## Not built

- Chains of moves between instances with different lists.

[Probation, backoff and warm handover](bad-electors.md) came later.
