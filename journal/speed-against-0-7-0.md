# The speed changes against 0.7.0 and the baseline

Each series alternated two commits on one otherwise idle 32-core machine, three times each unless it lists more. [The performance page](../docs/performance/performance.md) has most results, and [separate machines](time-after-the-speed-changes.md) have their own entry.

| Figures | Commit | Against |
|---|---|---|
| `hot-peak`, the first three runs; `overload`; Peak and Fleet | 60bd56b41, which has the [reverted spacing of writes](packets-in-overload.md) | 0.7.0 |
| `hot-peak`, the last three runs; `mass-expiry` | a7e445c37, which has it too | 0.7.0 |
| Compare | 929d1f30e | 0.7.0 |
| `leader-freeze`, `planned-restart` | 8d91f6655 | 0.7.0 |
| `leader-kill` | 269e4f224 | 343e5d658, which had 229 to 623 ms |
| Tenfold | 315e9032, whose log window has six entries instead of three | 0.7.0 |

The host's noise is given for a whole run, which has two scenarios. It hit 0.7.0 harder in `hot-peak`, so that series shows no gain in latency. The quiet runs have a p99 of 6.2 and 6.7 ms against 6.1 and 7.8, and a p99.9 of 10 and 17 against 11 and 11.
More frequent collections may have raised that p99.9; it was not traced.

## Mass expiry

Four earlier pairs, on b1f13925, gave slowest regrants of 102, 76, 104 and 82 ms against 3,621, 100, 86 and 97. The first run of 0.7.0 had four elections, and the busiest host.
The regrant of 2 s has not returned in the seven runs since the generator [reads a dying holder's last deadline](passes-in-a-mass-expiry.md). It had occurred in two of the six runs before.

## The baseline

| | 798cdef | 8d91f6655 |
|---|---|---|
| 200,000 operations/s on 8,000 connections: p50; p99, ms | 9.9, 12.8, 12.8; 28, 39, 38 | 2.2, 2.5, 3.0; 5.7, 5.8, 10.3 |
| One namespace, thousand operations/s | 1,184; 1,093; 1,177 | 1,608; 1,503; 1,476 |
| Handoffs/s | 906, 858, 953 | 1,031; 985; 1,090 |
| RSS with 400,000 locks, MiB | 113, 114, 112 | 121, 122, 124 |

## Not won back

One saturated namespace completes 6% fewer operations than under 0.7.0. Which fix costs that is not known. **Wrong guess:** the optimizer's profile, which predates the fixes.
A new one gave 1.39, 1.30, 1.46 and 1.40 million operations/s against 1.67, 1.44, 1.36 and 1.38, so it was not kept.

The four clients were timed at 343e5d658 against 0.7.0, but the host withheld so much time in five of six runs that the series shows nothing.

## The rejections in a rolling upgrade

One upgrade on separate machines had 550,989 rejections in 37 s, until its leader was killed. One with 343e5d658 had none. The run was not repeated, so a regression is not excluded.

The logs point at that leader's machine. A planned handover chose it at second 20.5, and the latency rose from second 24, about when the format was raised. It was normal 2 s after the kill.
The machine retransmitted 8,600 TCP segments a second over the whole run, against at most 2,100 on the region's other servers. Its gateway judged it slower than the others four times, but its replica never handed the leadership over.
Both suspects were later reproduced on one machine and fixed: [the leader stayed](bugs/leader-with-a-bad-link-stayed.md), and [flow control throttled the load](bugs/log-window-on-a-lossy-link.md).

Two causes were later [reproduced and fixed](attempts-flow.md): a leader with a bad link never handed over, and flow control throttled busy identities after one slow second. That they caused this run is an inference.

## After the fixes of renewals, probes and handovers

31120d7c against 0.7.0, alternately. It has 18% more renewals and one more probe for each session behind an expiring holder. Neither shows.

| | 31120d7c | 0.7.0 |
|---|---|---|
| `hot-peak` p50, ms | 2.7, 2.7, 2.4 | 2.8, 2.8, 2.7 |
| p99, ms | 7.0, 6.1, 5.8 | 7.2, 6.4, 6.1 |
| p99.9, ms | 11, 8, 11 | 50, 14, 10 |
| Server cores of the hot region | 7.6, 7.6, 7.6 | 7.9, 7.9, 7.9 |
| `mass-expiry`, slowest regrant, ms | 89, 106, 90 | 83, 299 (two elections), 86 |
| p99 of other traffic, ms | 13, 14, 14 | 24, 107, 23 |
