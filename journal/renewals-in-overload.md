# Renewals in an overloaded group

## Problem

After [a heal on 255 machines](where-the-time-goes.md#the-new-owner-after-a-takeover), 1,855 to 14,280 locks of unrelated live sessions were lost. Local writes took 0.2 s
while up to 38% of the renewals took over 5 s, at every gateway alike.

## Method

[A tracing patch](patches/renewal-trace.patch) reports the longest time of a batch of renewals in each stage at the leader. After 14 s it makes every replica sleep for 600 ns per applied byte,
and the leader for a quarter of that per byte of renewals. That leaves the processors idle, and makes the group about 24 times slower than the one that failed.
The load was `hot-peak` with 40,000 sessions of 4 s and 21,000 operations/s, on five CPUs of a busy machine. Each row is one run of 30 s. The overload was local, so the link between the regions is not needed for the fault.

| Build | Waiting for a round, ms | Confirming | Confirmed, waiting for an answer | Leader's passes/s | Elections | Lost locks | Operations/s at the end |
|---|---|---|---|---|---|---|---|
| Before | 210 to 850 | 230 to 980 | **up to 21,000** | 3 to 6 | 0 | 38,364 | 2,400 |
| 1, 2 and 3 | 180 to 1,020 | 150 to 940 | up to 230 | 3 to 19 | 5 | 38,192 | 1,300 |
| And 4 | 140 to 230 | 170 to 220 | up to 93 | 18 to 25 | 1 | **0** | 15,000 |

The suspected queue was not the main wait. Renewals waited **after** their confirmation.

## Causes

1. **Renewals got 1 ms of each pass.** That slice protects writes from a flood of reads. But with a backlog of writes a pass applied up to 16 entries, so renewals got under 1% of the leader's time,
   and answered 60 of the 950 KB/s that the sessions needed. A slice now lasts as long as the wait before it.
2. **A round had at most 256 KiB,** however long its confirmation took. At 300 ms that is about 40,000 sessions of 4 s, or 100,000 of 10 s. Near its deadline a client renews more often, so a small deficit grows.
   A round now grows with the wait, and is fair among gateways.
3. **Every heartbeat repeated the round,** and followers recorded each copy: 3 to 10 times the needed bytes with two followers, and more for slower confirmations. Larger rounds would have multiplied that. Heartbeats now name a round that was sent before.
4. **The log's pipeline was bounded in bytes.** An entry took a whole batch of 256 KiB, and 16 were in flight. On a slow machine a heartbeat then waited for half a second, which failed quorum checks too.
   Entries and the pipeline are now bounded in measured apply time, and a pass with a backlog applies one slice.
5. **A follower applied all that it had received in one pass,** which is up to 4 MiB when it catches up. Further appends now wait while it applies 80 ms at a time. Without that, all 10 seeds of `sessions-outlast-catch-up` failed.

The first three together did not save the sessions at that slowdown. The fourth was not measured alone on processes. The simulator's `sessions-outlast-*` scenarios model a replica's time for each request.

## The heal

`region-return` with the same sleep, 60,000 sessions of 4 s and 36,000 operations/s. All 15 servers and five generators shared the five CPUs with other work, so the p99 was 400 to 500 ms before any fault. One run each:

| Build | Unrelated locks lost | New owner's local p99 after the heal, s | Elections |
|---|---|---|---|
| Before | 11,900 | 10.5 | 4 |
| Changes 1 to 4, and [the rule for handovers](leader-choice.md) | 88 | 2.6 | 2 |
| All changes | 0 | 1.9 | 2 |

The elections of the last two rows were no handovers. Reading the code for their cause led to the fifth change, which did not remove them. The machine's load average was up to 260, and they were not traced.

## The price

A shorter pipeline leaves a very slow group idle at times. Goodput is with the sleeping apply at 1.5 times its capacity, one or two runs each. The losses are in the simulator's three scenarios, with a TTL of 1 s.

| Entry; pipeline, ms of apply time | Operations/s | Seeds of 30 that fail |
|---|---|---|
| Unbounded | 18,000 to 25,000 | not run |
| 10; 160 | 20,000 to 24,000 | 3 |
| **5; 80** | 13,500 to 21,000 | 0 |

We kept the locks, for about a fifth of that goodput. Below 40 ns per byte, 16 entries of 128 KiB fit as before. A healthy server needs 8 to 30.

## Not kept

| Design | Why not |
|---|---|
| Several rounds in flight | It saves at most one confirmation of latency, and every heartbeat would have to name several rounds. Not built |
| Confirming renewals without waiting for the apply | A follower relies on that wait when it records a renewal after a forced release. Not built |
| A mean apply time over the last 200 ms of work | Megabytes of earlier, cheap entries hid a sudden slowdown for over a second, and the simulator lost its sessions. With a shorter mean, one stall would shrink the entries for seconds. Each entry now changes the estimate by at most a factor of 2 |
| Local renewals before remote ones | A remote session is as established as a local one |

## What remains

- A session needs about two rounds, so at most 0.5 s in that run. A TTL of 1 s can still be lost on a machine that slow.
- Raft hands out committed entries in units of 64 KiB, and a batch is divided only between connections. Those are the shortest passes.

## Renewals above the leader's capacity

Renewals that alone exceeded the capacity delayed all others of their gateway, and `renewals-above-capacity` lost another identity's locks in every seed. The changes were added one after another, with 20 or 30 seeds each:

| Change | Seeds that lose a lock |
|---|---|
| A round that cannot take all batches divides them by identity, and has only what the leader answers in 40 ms | All 20 |
| A backlog of renewals counts as saturation, a new leader's first round is small, and a copy of a waiting batch is dropped | 0 of 30 |

The first row failed for two reasons that a trace showed. The load moved the leader, because only writes counted as saturation. And its successor had not measured its answers yet, so it took 256 KiB, which lasted 1.1 s.
Dropping copies was not shown to be necessary. A gateway sends a batch again 3 s after a later one has overtaken it, which fair queueing makes common.
