# Frozen waiters, and remote waiters that time out

## Frozen waiters

A release granted the lock to a frozen waiter, or to a dead HTTP caller, and the election then had no leader for 11 s.

| Option | Result |
|---|---|
| Probe the first waiter of every lock continuously | 12,000 idle elections would cost up to 48,000 requests/s. Not built. |
| Leave the lock free until the waiter answers | A try would be refused with no holder, a watch would see a vacancy, and a move to an older group would strand the queue. Not built. |
| Grant, withhold the token, and withdraw the grant after 440 ms | Built first. A get then returned tokens that no acquisition ever received, which the history checker forbids. |
| **The same, but hidden from gets, tries and watches** | Chosen. The grant takes effect when the waiter answers, so no checker changed. |

A grant first kept its tentative token. The simulator then found a prefix watch that showed the lock as free at that token's revision, so a
grant now gets a new token when it becomes final.

With a frozen process and a dead HTTP caller ahead of the successor, a handover between real processes took 471 ms.

A probe for each grant would double the commits of a hot lock, so the 64 next waiters are probed with the first. With 1,000 waiters,
three simultaneous pairs of 6 s runs gave 355, 327 and 296 handoffs/s before, and 352, 354 and 263 after. The load average was above 200,
so every waiter was stale by its turn, but these runs could not show a cost below about 10%.

A handover to a stale waiter takes a second commit and a round trip to that waiter. In one simultaneous pair of `handoff` runs, at a load average
above 400, a named handover had a median of 57 ms before and 71 ms after, and a p99 of 93 and 216 ms.
At about 150, the medians were 7 and 10 ms and the p99s 10 and 35 ms; to the next candidate, 6 and 21 ms, and 21 and 32 ms. Both pairs used
`--scale 0.03`. An idle machine has not been measured. At a load average near 900, observers saw 7 vacancies, probably because live candidates missed their probes.

A waiter whose round trip exceeds 440 ms would always be passed over. Exempting every client that had once missed a probe would have left
a client that was only paused without protection. The leader therefore probes a returning client once more, and exempts it only if that answer is late too.

### Live waiters that miss a probe

On saturated cores, [an independent check](independent-check.md#failures) saw waiters granted out of order. Pausing a live waiter over its turn reproduces that, in the
scenario `skipped-waiter` and on real processes: it is skipped, and then went to the back of the queue. That run itself was not repeated.

| Option | Result |
|---|---|
| A probe timeout that grows with the leader's latency | Gives up the bound of 500 ms, and the slow machine may be the client's. Not built. |
| Keep a skipped waiter in the queue | Every grant would scan the dead waiters before it, and multi-lock acquisitions rely on being first. Not built. |
| **The session re-enters at the front**, like one whose `CANCEL` crossed its grant | Chosen. No new stored field. Waiters that are skipped together may change their order, and a session remembers one lock. |

### The second commit

A waiter is stale after 250 ms but renews every 2 s, so most handovers took two commits in a row.

| Option | Result |
|---|---|
| Stale only after a missed renewal | A waiter that froze up to 2.3 s earlier would block the lock for a TTL. Not built. |
| Waiters renew five times a second | About 120,000 more requests/s for the peak's candidates. Not built. |
| Give the token for an unlogged answer | A new leader could not withdraw a tentative grant, every read needs another rule, and four clients change. Not built. |
| Probe when the release arrives | The answer's entry still waits for the release's sync. On a busy machine, medians of 3.1, 4.5 and 3.7 ms against 5.4, 3.2 and 8.1. |
| **The same, and an idle leader holds the release until the next batch or tick** | Chosen. One entry has both: 1.5, 3.1 and 2.8 ms in those runs. A frozen local waiter delays the release by up to 20 ms. |

`handoff-idle` on an idle machine, in three alternating runs, in ms:

| | 578a659 | With the early probe |
|---|---|---|
| To the next candidate, p50 | 2.63, 2.71, 2.58 | 1.41, 2.14, 1.65 |
| p99 | 3.88, 3.84, 3.81 | 2.09, 3.59, 2.58 |
| To a named candidate, which adds a read, p50 | 3.35, 3.57, 3.48 | 2.54, 3.60, 2.69 |

One round trip to the waiter remains. On a very busy machine, 2c1a8f9, which has no probes, had medians of 1.1 to 1.5 ms beside 1.6 to 2.3. A closed session's
locks, and batches above 2 KiB, still take two commits. The cost of decoding smaller batches twice was not measured.

The grant's own probe is omitted, because a second transmission would supersede the answer. At first its notification count was still delivered. The simulator then lost
an early probe, and the client never saw a gap, so its session held the lock unknowingly. The count now follows the answer.

## Remote waiters

The scenario `oversubscribed-lock` has ten local callers and ten at a round trip of 200 ms, with a 2 s timeout and a hold of 100 ms. Local callers
got 278 grants and remote callers 31. In an overloaded FIFO queue the first waiter is always about to time out. A grant is useful to a remote caller
only until one round trip before that, so its `CANCEL` crosses the grant.

| Option | Result |
|---|---|
| Queue a waiter as if it had arrived one round trip earlier | Needs times in the log and measured round trips, and reorders queues that are not overloaded. Not built. |
| Local callers leave the queue early | Fails calls that could have succeeded. Not built. |
| **A session whose `CANCEL` crossed its grant is first when it queues again** | Chosen. Over ten seeds, 126 to 154 local grants and 111 to 125 remote ones. |

Total grants fell from 309 to about 250, because a remote holder occupies the lock for a round trip more. A crossed grant still idles the lock for
a round trip, and a caller that retries in a new session gains nothing.

That last case is every run of `meridian lock --timeout`. So the lock itself now counts up to four turns that remote callers missed, and the next remote
acquisitions take them. Giving a missed turn to the newest waiter needs no stored field, but by calculation yields a ratio of only 0.33, and was not built.

On real processes, equally many local and remote callers competed for 40 s, once for each case, at round trips of 115 and 200 ms. The figures are remote grants per local grant.

| Callers on each side, hold, timeout | New sessions, before | After | One session, before | After |
|---|---|---|---|---|
| 10, 100 ms, 2 s | 0.34, 0.12 | 0.62, 0.85 | 0.64, 0.90 | 0.72, 0.78 |
| 30, 100 ms, 2 s | 0.02, 0.02 | 0.97, 0.95 | 0.80, 0.94 | 0.56, 0.90 |
| 50, 50 ms, 1 s | 0.00, 0.00 | 1.30, 0.95 | 0.79, 1.01 | 0.82, 0.76 |
| 8, 300 ms, 1 s | 0.05, 0.00 | 0.80, 0.82 | 1.26, 0.80 | 1.02, 1.16 |
| 20, 20 ms, 500 ms | 0.00, 0.00 | 0.88, 0.61 | 0.89, 0.70 | 1.15, 0.71 |

Fairness costs throughput when holds are short. In the last row at 200 ms, all grants together fell from 1,113 to 293.

`oversubscribed-lock` first measured one minute, in which the ratio ranged from 0.64 to 1.57 over 200 seeds, around a median of 0.9. The previous release exceeded the
bound of 1.5 in 4 of those seeds, and limits of 1, 2 and 4 remote turns gave the same ratios, so the sample was too small. Over four minutes, with the same bound, the range is 0.73 to 1.14.
