# Expiry across leader changes

A new leader gave every session a full TTL, because renewals are not logged. One leader change made a dead holder's lock 13 s
late. A mode that logged all renewals after four short terms bounded the worst case at about nine TTLs.

| Option | Result |
|---|---|
| A quorum sees every renewal, in memory | Exact, but followers would handle 100,000 renewals/s, and a new leader would have to query them. Not built. |
| Log a mark for each session that misses a renewal | Terms shorter than a renewal interval mark nothing, so dead sessions never expire. Rejected on paper. |
| Also mark every session when a term starts | Each session is prolonged at most once. It costs one logged renewal per session and term, and replaces the logged mode. A restarted replica replays the marks late, so it prolongs the session if it is elected. |
| **Also repeat the mark every second, with the length of the silence** | Chosen. Snapshots and moves need no new field. It costs about 20 bytes of log per second for each dead session with a lock or a waiter. |

Two first guesses were wrong.

- A reported silence seemed to need shrinking by the drift bound, which would have cost 1.8 s of a 10 s silence. It does not:
  the wait is a sum of disjoint intervals, and the bound holds for each clock.
- A token validation could no longer shrink the leader's remaining wait. A follower's fast clock may have measured the interval that the
  leader's slow clock measured, so only the TTL minus the silence is certain.

A report races with logged commands that are proposed but not applied when it is built. It therefore carries the leader's applied
index, and is ignored for a session that a later entry renewed.

Before format version 3, a leader starts its term with the event that ends the old logged mode. It answers no renewal outside the log
until that has committed, so a replica of release 0.1.0 cannot rely on a mode that the leader lacks.

`mass-expiry-leader-kill` at a tenth of its scale then had a latest regrant of 383 ms. With two leaders killed in turn, a frozen
holder's lock was regranted 1.3 s and 2.4 s late in two runs of real processes.

## Reporting once

The repetition was too expensive. When 400,000 sessions died at once, it wrote 95 MB of log instead of 6 MB, and raised a neighbor's p99 from 7 to about 100 ms.
By reading, that latency came from rounding the repeats to the 250 ms scans, which put 100,000 sessions in one entry.

| Option | Assessment |
|---|---|
| Repeat with exponential backoff | Still four reports per session, and a restarted replica waits for up to 4 s. Not built. |
| Report only after half of the TTL | A round of renewals that is 2 s late would write nothing, but a leader's death could delay a regrant by 5 s. Not built. |
| Put marks in snapshots, and log the leader's clock | No repetition at all, but a new stored field, and clock comparisons in a rule that safety depends on. Not built. |
| **Repeat only after a follower has restarted, paused or lagged** | Chosen. Followers already poll the leader every second with their process ID. |

Each part by itself, for a session with a TTL of 10 s: one report instead of ten, and 10 bytes instead of about 20 without the incarnation. An entry has at most
4,096 sessions of a table. For 400,000 sessions that computes to 4 MB of reports, besides the expiries. A late round of renewals still logs each renewal once.

The old code hid an off-by-one: a replica whose snapshot ended at the leader's last entry ignored the next report, and relied on the one after it.

The repetition was wrongly blamed for the writes of late renewals too. In the synchronized phase of `renewals --scale 0.1`, on three cores and with one run each,
the release logged 4.5 MB, reporting once 3.5 MB, and sharing one segment header among a connection's logged renewals 3.2 MB. The rest is one report and one logged
renewal for each late attachment. Only the second option above would remove that.

## A budget for repetitions

Reporting once was a regression for a replica that is elected right after its restart. In the test with two killed leaders, the second
one was elected again 130 ms after its start. It replayed a report that was about 4 s old, and regranted the lock 3.6 s late, against a limit of 3 s.

| Option | Assessment |
|---|---|
| A restarted replica delays its campaign | It may be the only one with every entry, so the time without a leader grows. Not built. |
| Store the wall clock with a report | Safety would depend on wall clocks. Not built. |
| Repeat up to 1,024 reports every second | Each such election adds up to 1 s plus the restart. The worst of six runs was 2.3 s late. |
| **Repeat up to 512 reports every 0.5 s in each group** | Chosen. Eight runs were 0.4 to 1.1 s late. About 10 KB/s at most in one namespace. Only a mass death keeps the longer delay. |

## Renewals on heartbeats

Two faults remained. Above 512 silent sessions in a group, a replica that was elected right after its restart delayed an expiry by up to 5 s, which
broke the documented bound. And a late round of renewals still wrote the log. Both came from keeping knowledge of time in the log.

| Option | Assessment |
|---|---|
| Send the marks outside the log, and void them with one small entry | Still a log write, and constant under a trickle of late renewals. Not built. |
| The leader promises its followers not to renew a session for a second | No query is needed, but any election that outlasts the promise gives a full TTL. Not built. |
| Share only late renewals, beside marks outside the log | Needs the majority query of the next row, and the marks too. Not built. |
| **A majority sees every renewal, in memory** | Chosen. This is the first row of this entry. |

Rejecting that option was a **wrong guess**. A group has 20,000 renewals/s, not 100,000, and the heartbeats that confirm them are sent anyway, so sharing needs
no message. Restarts need no rule either: a replica that loads its state records every session at that moment, which is only late. The marks, silence reports,
their budget and their repetition were deleted.

Four things were missing from the first sketch.

- A follower that took its leader's older value could forget a renewal that it had confirmed, but that the leader had not answered yet. The leader now records a renewal before it shares it.
- A token validation counted from the leader's answer, which is later than the followers' records. It now counts from the sharing.
- A review found that a follower can apply a forced release before its leader, and then skip a renewal that the leader acknowledges. A forced release is now recorded too.
- After two removals, a majority can lack every replica that confirmed a renewal. Without that guard, `renewals-of-removed-voters` gives two holders with its first seed.

The price is one more case that gives dead sessions a full TTL: a majority that is down or restarting at once. A replica's marks used to suffice there.
A rolling upgrade also gives a full TTL at each election, because a leader of the new release writes no marks.

Recording was a tenth of the servers' CPU in `scenario renewals`, because each session costs three cache misses on each replica. With prefetching, `BenchmarkRecordRenewals` takes 219, 193 and
163 ns per session instead of 734, 584 and 639, alternately on a busy machine.

That scenario still saw log entries in two of five small runs. They were directory changes, which a new cluster makes at times under any load. It now
expects no logged request, and no entry beyond one for each such change.
