# The paths other than acquire and release

`meridian-bench paths` was written to find the worst gap among the other paths. All figures here are from 8 CPUs that the
generator shared with all servers, on a machine with a load average of 25 to 75. They rank the gaps; they are not the
product's performance.

## What the first run showed

- No small request stood out. A lone caller's writes had a p50 of 1.0 to 2.3 ms, whatever the input size, and reads 0.8 to 1.0 ms.
- Memory was flat: a peak RSS of 64 MiB after 5 million single-use names, and 67 MiB after 20 million.
- With 2 million locks (an 84 MB snapshot), **replacing a follower delayed the leader's clients by 165 ms**, and by up to 392 ms in later
  runs. The election timeout is 240 ms.
- A follower that restarted with its own disk **gave up its member ID every time**. We saw that in its log, not in a figure.

## Changes

Times per call of `BenchmarkLargeTable`, three alternating runs:

| Change | Before | After |
|---|---|---|
| Restore: reuse the decoded `Lock` (2.04 million allocations become 37,000; 495 MB become 239) | 1.15, 1.53, 1.39 s | 1.12, 1.24, 1.13 s |
| Restore: decode 16 records, then load their index entries together | 1.12, 1.24, 1.13 s | 0.65, 0.72, 0.65 s |
| Encode: follow a compact copy of the holder lists, and load 16 records together. Costs 8 temporary bytes per lock | 0.54, 0.59, 0.56 s | 0.31, 0.28, 0.31 s |
| List: no lookup by name for a slot that the scan already has (one page) | 0.73, 0.86, 0.77 ms | 0.23, 0.27, 0.24 ms |

Whole servers, three alternating runs. Each column adds to the one on its left. The gateway row was added after the first round.

| | Baseline | The four above | Rejoin timeout; exact snapshot buffer | Transport buffers |
|---|---|---|---|---|
| List 2 million locks, s | 6.0, 6.0, 6.9 | 4.0, 4.0, 3.6 | 3.5, 4.5, 4.2 | 4.2, 4.1, 4.3 |
| Snapshot, s | 1.6, 1.4, 2.1 | 1.2, 1.2, 1.1 | 0.9, 1.2, 1.3 | 1.1, 1.3, 1.9 |
| Own disk: restart, s | 3.0, 2.8, 4.3 | 2.1, 2.2, 2.6 | 2.2, 2.3, 2.4 | 2.2, 2.1, 2.2 |
| Own disk: new member ID | 3 of 3 | 3 of 3 | 0 of 3 | 0 of 3 |
| Empty disk: restart, s | 4.5, 4.2, 5.0 | 3.1, 3.1, 3.4 | 2.6, 2.6, 3.4 | 2.6, 2.7, 2.8 |
| Empty disk: slowest acquire at the leader, ms | 304, 250, 133 | 392, 297, 217 | 346, 11, 18 | 9, 22, 20 |
| Empty disk: slowest acquire at the follower's gateway, ms | 251, 265 | 297, 447 | 196, 563 | 34, 27 |
| Empty disk: leader's peak RSS, MiB | 827, 819, 801 | 831, 803, 805 | 634, 641, 651 | 642, 636, 635 |

**The pause.** Three functions allocated a buffer of about the snapshot's size and filled it in one copy: the growth of a
`bytes.Buffer`, the sender's frame, and the growth of the receiver's frame. None runs on an actor's thread. Our explanation is
that the allocation starts a garbage collection, which must stop every goroutine, and that the runtime cannot preempt a copy
with 20,000 page faults. We did not trace it; the fixes that it predicts removed the pause. The leader now encodes twice, the
first time only to count bytes. The sender touches each page in a preemptible loop before it copies. The receiver allocates the
whole frame once 4 MiB have arrived. The sender still makes one copy of the whole snapshot into mapped pages, so a pause in
proportion to the size remains possible. A snapshot in chunks would remove it, but changes the peer protocol; we did not build that.

**The member ID.** The wait for the other members' answers counted from before the load of the snapshot, so it had run out
before the first query. It now counts from that query, and does not apply while every answer is in and only the log's replay is
left. This gains no time. It avoids three membership changes per restart.

## Wrong guesses

- The allocation per record was the first suspect for the restore. It was about 15% of the time; one cache miss per lock was half.
- The restore on the actor's thread does not stop clients: the follower's own gateway answered within 38 ms during a restore of at
  least 650 ms. We left it there.
- An exact snapshot buffer alone did not end the pause: one run in three still had it at the leader, and both at the follower.
- Neither the ReadIndex rounds nor the memory log showed up in a figure, so we changed neither.
- The benchmark at first used 1,024 callers with 4 KiB values. That exceeds a gateway's 2 MiB window when the connections are spread
  unevenly, and one run was refused, correctly. Large inputs now have fewer callers.

## What is left

- A snapshot raises the p99 of other acquires from about 6 ms to 14-23 ms; the faster encoder only shortened that period. All three
  replicas write theirs at about the same time, here to one disk. We did not try staggering them.
- With a 90 ms round trip, remote requests had a p50 of 93 to 96 ms, the first of a session included. The p99 of acquires was 103
  to 106 ms in all three runs, against a target of 100 ms. Local acquires had a p99 of 3 to 8 ms on the same busy machine, so we suspect its load.
- One event reaches the last of 4,000 watchers after 24 to 31 ms, or 44 to 66 ms with a 4 KiB value. We did not profile it; the
  4,000 TLS clients ran on the servers' CPUs.
- A listing scans the whole table whatever its prefix: 0.13 s and 62 sequential pages for no match among 2 million locks.
