# Mass expiry: probes, reclaim rate, elections first

Figures are from the `mass-expiry` scenarios on 32 shared cores with a load average of 60 to 410. "Full wave" is 30,000
sessions and 300,000 locks beside 5% of the hot region's load.

## Grants to dead waiters

A waiter was passed over once it had been silent for TTL/2. When holders and waiters died silently within the same 10 s,
280 of 15,000 locks went to a dead waiter, and were blocked for up to 11 s more.

| Option | Dead waiters that still get a grant | Result |
|---|---|---|
| Silent for TTL/2 | last heard under 5 s ago | 1.9% of the locks |
| Silent for one renewal interval plus 0.5 s | under 2.5 s ago | about 0.2%, calculated |
| Revoke a grant that is not acknowledged | none | unsafe: the client may have received it |
| Offer, then grant on acceptance | none before the offer | a round trip and a commit more for every handoff; not built |
| **Probe waiters 0.5 s before the holder expires** | under 0.75 s ago | 0 of 30,000; 3 and 2 of 300,000 |

The probe is the existing `EVENT_RESYNC`, so clients did not change, and a healthy cluster sends none. With closed
connections the full wave had no such grant. The remainder are waiters that died just before the grant, which nothing
can exclude. The price: a live waiter that stalls for 440 ms at that moment loses its queue position.

Under `fast`, the full wave reports 28,000 such grants and regrants of 9.7 s. Both follow from its cohort, whose holders and 150,000 dying waiters die at independent times within 10 s.
A local session expires about 3.9 s after its death, so the waiter is still alive at its grant with a probability of (10 - 3.9)² / 200, which gives 27,900 grants. Such a lock reaches its
live waiter up to 10 s late. The scenario [has since been corrected](passes-in-a-mass-expiry.md#the-scenario-under-fast).

## Reclaim rate

Each entry reclaimed 512 records, so the rate fell as the commit latency rose. The full wave needs about 51,000 records/s.
With slow commits, beside 18,000 operations/s, regrants were 3.1 s late at the median and 120,000 were missing at the end.
Runs at a tenth of the scale had not shown this. The budget now follows the time since the last reclaim command. A regrant
takes 560 to 650 ns on a follower (`BenchmarkRegrant`).

One session with 100,000 locks; each pair of rows ran at the same time:

| Budget | Last regrant, ms | Other traffic's p99, ms |
|---|---|---|
| 512 | 1,044, 837, 955 | 63, 74, 66 |
| by time, at most 16,384 | 674, 412, 611 | 205, 172, 295 |
| 512 | 987, 411, 636 | 55, 32, 37 |
| **by time, at most 4,096** | 524, 263, 279 | 107, 32, 35 |

The first cap was a mistake: on a slow CPU a large entry lengthens the interval that sizes the next one.

## Elections first

Elections had the same priority as contended locks, so a large holder's election could come last. Finding them at expiry
walked the holder's locks twice, and the election was regranted after 101 to 118 ms. Moving an election to the front when
it is granted gave 34, 43 and 59 ms, and 230, 221 and 249 ms for the last lock. Two runs of that build beside a much larger
experiment gave 72 and 51 ms, and 796 and 1,182 ms. Sessions that expire in one tick are ordered too, but an election does
not overtake an earlier tick's backlog. The full wave's last regrant was 115 ms late.

## A leader change during the wave

A new leader gave every session a full TTL, so the remaining locks were regranted up to 12.7 s late.
[Expiry across leader changes](expiry-across-terms.md) has the fix.

## The first reclaim

At the whole peak on 999 machines, where a local acquire took 28 ms at the median, the slowest regrant was 256 ms late. By reading, one tick's expiries took
three commits: the expiry, a reclaim of 512 records, and a larger one. Quiet clients renew together, so a tick can have 3,000 locks. The entry that expires
sessions now also reclaims up to 4,096 records.

The gain is two commits by construction, but **was not measured** where commits are slow. On 12 loopback cores it is below the noise of the ticks' phases:
the median regrant was 61, 55 and 55 ms late, against 61, 52 and 33 with 578a659. Other traffic's p99 was 37, 9 and 14 ms, against 17, 11 and 11.
A replica's peak RSS was 324 to 347 MiB, against 273 to 289, for a cause that was not examined.

## Visits of waiters

One run of the full wave on 32 cores, on 54ea7f5d, had a slowest regrant of 553 ms, a p99 of 139 ms for other traffic against 26 before the wave, and one election.

Probes now belong to acquisitions, and each check of a session visited all of its waiters to find the due ones. An active session is checked every 250 ms, to test whether it has become stale,
and all such checks share one tick. During the wave, the answers to probes keep every live session active, so that tick visited up to 300,000 waiters.
At a quarter of the scale, the leader's timeouts took 0.83 s of CPU in 30 s, of which the visits had 0.80. In 0.6.0 they took 0.33 s.

| Option | Outcome |
|---|---|
| **Visit at a probe's deadline, and otherwise at most once a second** | Kept. A visit that has no deadline is postponed, never dropped |
| **`IsBlocking` tests first whether the waiter is last in its queue** | Kept. Its gain was not measured separately |
| [A list of each session's probed waiters](patches/pending-waiters.patch) | Not kept, because it was not measured. It also removes the visit at the deadline of an answered probe |

| Half of the scale beside 1,200 operations/s, one run each on six busy CPUs | Before | After |
|---|---|---|
| CPU time of the visits; of the leader's ticks, s | 1.20; 1.63 | 0.62; 0.76 |
| Regrant p50; p99; maximum, ms | 46; 102; 338 | 47; 89; 234 |
| Other traffic's p99, ms | 172 | 39 |
| Greatest replica RSS, MiB | 394 | 397 |

Only the CPU times are evidence there: each run had stalls of over 150 ms, and the generator was up to 312 ms late in the first.

| The full wave on 32 quiet cores | 0.6.0 | Before | After |
|---|---|---|---|
| Slowest regrant, ms | 86, 75 | 1,279, 816 | 92, 308, 82 |
| Other traffic's p99, ms | 20 | 623, 279 | 21.5, 86, 20.5 |
| Raft elections | 0 | 2, 2 | 0, 1, 0 |
| Greatest replica RSS, MiB | 520 | 1,050, 1,000 | 723, 737, 819 |

**Then open**, and [continued later](passes-in-a-mass-expiry.md). One run in three still has an election, and misses both targets. Its log was not read. A run at half of the scale had a handover from a slow leader during its setup, with a round trip of 14 ms.
The visits still took 1.7 s of the leader's 30 s in a full wave with a saturated generator, so they remain the first suspect.

[False gaps](bugs/false-gaps-repeated-all-waiters.md) caused the repeated requests under `fast` and on the slow link.

The RSS was not examined. Runs with a saturated generator counted fewer grant notifications than locks, although every lock was regranted.
