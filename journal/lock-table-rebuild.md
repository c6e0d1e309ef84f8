# Rebuilding the lock table as format 6

**Problem.** The table had 55 fields and 217 methods. An acquisition's state was nine booleans and a token threshold, and 47 comparisons of the format version lay between the rules.
Eight mechanisms guessed whether a waiter was alive, from its session. A wrong guess removed the waiter, and further rules restored its position. They caused ten known issues.

## Structure

| Option | Result |
|---|---|
| A second, complete table beside the old one, converted through a snapshot | Two copies of the records, the encoder and the listings. A conversion would lose the renewal times, the feeds and any move in progress. Not built |
| **One store, and two packages of rules** | Chosen. The upgrade entry relabels records in place. Four fields of the store serve only the old rules |
| Log effects instead of requests | The leader would need speculative state and rollback. Not built |

A grant stays inside its lock's record, and a waiter has one record for each of its locks. Both have the same `State` type. Shared locks and permits can later keep further holders in waiter records in the state held,
under one admission rule. Every grant starts in `startGrant` and ends in `endGrant` with its cause, which is where a history would attach. A session's region is one more field of its record.

The conversion must not grant anything or advance the revision, because a frozen table is converted at its source and at its destination. So a tentative grant becomes an offer, and an abandoned waiter stays queued until it ignores one.

The source of a move learns the destination's version only from its first reply. A destination could also load a chunk at version 5, drop its new fields, upgrade, and then report version 6.
So each part of a table starts with a record of a kind that format 5 rejects.

## The queue

[An earlier attempt](bugs/dead-waiters-block-locks.md) failed because its offers were hidden grants. Now the lock is free during an offer, which is published and readable.
At first every handover to an idle candidate then showed its observers a vacancy of a few milliseconds, which the `handoff` benchmark forbids. So watches get such a release after 40 ms and a tick, unless the offer is taken first.
A handover to a candidate in another region still shows a vacancy.

| Question | Options | Choice |
|---|---|---|
| A suspended waiter returns during a younger one's offer | It waits behind the offer, or withdraws it | It withdraws it. Otherwise queues are not sorted, and it is known to be alive, which the other is not |
| A connection closes | Suspend all of its waiters at once, or each at its turn | At its turn. A restart of a gateway would otherwise reinsert thousands of waiters, each by a scan |
| Where an offer goes after a move | The route of the session's next renewal, or a stored gateway | Stored. A session can have calls at two gateways |
| The timeout of a distant waiter | 440 ms plus every measured round trip, or only after two late answers | After two. The first breaks the bound of 500 ms for every remote waiter, and takes a pause for a round trip |
| How a suspended client is told | A probe, or a request for a renewal | A renewal. The answer to a second probe would pass for a quick answer to the third |

The model first failed its own bound of one timeout for all frozen waiters. A waiter that freezes during an offer has missed its probes, and costs a second one.

The probes that were sent before a release had committed are gone. They saved [at most 1.2 ms](waiter-liveness.md#the-second-commit) of a median handover.

## The minimum hold

| Option | Result |
|---|---|
| The leader times each hold, and logs its end | A restart or a move must start it again, which skips a daily job. It costs an entry even if the holder outlasts the hold. Not built |
| Wall clock time in the request | Two hosts' clocks differ by an unknown amount. Not built |
| **A lower bound on elapsed time in each entry** | Chosen. A try is decided by the log alone, also just after a takeover |

A wrong first guess was that each replica could keep its best estimate of that time. A leader that has restarted is behind the others. Its successor would then jump ahead, and end a fresh hold at once (`CLOCK_FROM_LAST_ENTRY`).

A hold counts from the proposal of its grant, so the grant's commit and delivery are part of it. Readers see a retained lock as not held, since its holder may be dead.

## Election sets

Three in-memory lists, with announcements to every group, tried to remember crashed sets. A record in the table replaces 340 lines of them. A new leader does not know a recorded set's elections.
It calls them leaderless only once every session that holds locks has renewed with it or expired, which needs no scan of the locks.

## Cost

`BenchmarkApply` in alternating runs with release 0.6.0, on a shared machine, in ns per request:

| Locks | Runs of each | 0.6.0: least, median, most | Format 6 |
|---|---|---|---|
| 1,000 | 21 | 529, 588, 619 | 509, 580, 619 |
| 400,000 | 5 | 773, 831, 943 | 623, 737, 766 |

The first version had a median of 553 against 516 with 1,000 locks, although their profiles were equal. A lookup now tries the slot that prefetching has found before it searches the index. That gave the figures above.
Handoffs per second were not measured, because the machine was overloaded.

## The whole build against 0.6.0

a6319256 against fb94a962, in four alternating runs on 32 vCPUs, with 0.6.0 always first. The build also has the changes to recovery, tokens and certificates.

| | 0.6.0 | a6319256 |
|---|---|---|
| `hot-peak` p99, ms | 14.1, 12.3, 20.6, 21.3 | 12.4, 11.5, 17.3, 13.3 |
| Its p50, ms | 5.6, 5.1, 8.6, 7.4 | 5.0, 4.6, 7.1, 5.5 |
| Its server cores in the hot region | 8.5, 8.3, 8.2, 8.3 | 8.3, 8.3, 8.4, 8.4 |
| Pipelined, one namespace, thousand operations/s | 1,341; 1,313; 1,506; 1,303 | 1,355; 1,404; 1,168; 1,411 |
| Handoffs/s | 767, 701, 665, 649 | 750, 744, 590, 739 |
| CPU time that the host withheld, s | 10, 8, 49, 35 | 9, 5, 32, 8 |

The latency follows the withheld time, so this shows no regression and no gain. An earlier series was useless: its host withheld 86 to 900 s per run,
and the p99 was 929 to 1,169 ms for 0.6.0, and 12 to 2,664 ms for the new build.
