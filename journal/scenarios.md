# Scenarios, and what they changed in renewals, planned stops and moves

Overload and mass expiry have their own entries. Figures are from 32 shared cores with a load average above 60.

## Design

- **Workers are `load` processes.** 40,000 connections exceed one process's descriptor limit, and the WAN emulator should
  not share a garbage collector with the generator. It also makes every client-side behavior a flag.
- **Clients fail inside their socket**, through `Config.DialContext`. A proxy would triple the descriptors. A dying client
  stops writing first and reads its last renewal's answer, so its deadline gives the exact expected expiry.
- **A slow disk is `strace` delaying `fdatasync`**, so a release build has no switch. With embedded gateways, tracing their
  socket calls stalled requests for up to 3.3 s. With separate gateways the slowest took 111 ms, and the gaps were 29 to 41 ms.

Three results of `renewals` were the generator's own doing. It counted the workers' closing sessions as log writes. An
election during the setup moved the leader's one entry into the measurement. And delayed writes make a client suspect its
gateway, so clients were free to redial when the synchronized phase ended; a status query timed out at that instant at
full scale. That cause was inferred, and the fix was run only at a quarter of the scale.

At a load average of 180, with a leader change every few seconds, one setup lost 4% of its sessions. [A later trace](overloaded-benchmarks.md#renewals) found no early expiry.

## Renewals once per tick

The router sent a RENEW batch at every flush, though the leader answers once per tick. Cores per region at a quarter of the
peak population, with both builds running at the same time:

| Batches | Steady | Synchronized |
|---|---|---|
| every flush | 0.85, 0.84, 0.76 | 0.32, 0.36, 0.40 |
| every tick | 0.71, 0.72, 0.65 | 0.29, 0.29, 0.36 |

We expected synchronized renewals to be the hard case. They are the cheap one, because the cost is wake-ups. With batched
socket reads the steady figure fell to 0.44, and one region's full population took 0.79 against a target of 0.5. Its leader's
profile has 25% in system calls, 20% in the scheduler, 20% in the session timeout scan and 4% in the renewals themselves.
The scan's share is far above what reading 320 kB per tick should cost. Sampling in phase with the tick may inflate it;
that was not checked.

## Planned stop

The leadership transfer takes 4 to 17 ms. But the embedded gateway then closed all of its connections at once, so each of
about 2,700 clients would wait behind the others' handshakes; after a kill, 660 take 270 ms. The gateway now sends the
existing closing response to 1,000 clients per second before the transfer. Connecting before disconnecting would need a new
event in every client, and would save one handshake. With 8,000 connections the gaps were 46, 45 and 23 ms, and the slowest
acquires 156 to 213 ms. There is no comparable run without the drain.

A killed leader's gap is 290 to 375 ms. Using its closed connections to start the election early was not tried.

## Moves

With 100,000 locks and 30,000 waiters, between regions 90 ms apart, the pauses were 924 ms for a move, 474 for a policy
change, 860 for a drain and 648 for a failback. With 5,000 locks they were 197 to 322 ms. Two changes came from reading the
code, and have unit tests only:

- The 6 s timeout exists to bound the freeze, but also covered the first copy. The source now reports the copy's progress,
  which restarts it. A longer timeout would let a freeze outlast the sessions' TTL.
- The home group changed when a move started, so failback repeated a move that the operator had seen fail. It now changes
  with the transfer.

## Eleven scenarios on an idle machine

One run each of ba24353, on 32 cores with no other jobs, unpinned, with default settings (`noisy-neighbor` at `--scale 0.3`).
docs/performance/performance.md and docs/operating/agent.md have the results. No request of the background load failed, no grant was lost, and no history had a violation.
These results changed most. The earlier ones are single runs of other commits, so no cause is established.

| Measurement | Earlier | ba24353 |
|---|---|---|
| `handoff` p99, next and named candidate | 35, 56 ms | 151, 205 ms |
| `overload` goodput; refusal p99; peak RSS | 89%; 6 ms; 1,185 MiB | 79% of 1.3 million operations/s; 83 ms; 512 MiB |
| `leader-kill`, slowest acquire | 2.8 s | 2.2 s |
| Mass expiry with a leader kill, last regrant | 13.7 s on separate machines, when a new leader gave every session a full TTL; then 383 ms at `--scale 0.1` | 2.3 s |
| Log entries during renewals: steady, synchronized, gateway killed | none, in `renewals-1000` | 0, 2,235, 241, in `renewals` |

The log entries during renewals were not diagnosed. `mixed` put 4.75 lock operations in each log entry.

Earlier runs of `holder-crash`, on an overloaded machine. Ranges cover the three TTLs:

| System | Other operations/s | Load average | p50, ms | p99, ms | A plain acquire's p99, ms |
|---|---|---|---|---|---|
| Meridian, `--scale 0.1` | 1,800 | 250, falling to 120 | 7 to 8 | 17 to 27 | 9 |
| Meridian, run 1 | 18,000 | 100 | 11 to 33 | **Missed:** 43 to 113 | 60 |
| Meridian, run 2 | 17,000 | 100, rising to 400 | 59 to 109 | **Missed:** 224 to 1,875 | 2,146 |
| Meridian, run 3 | 18,000 | 400, rising to 680 | 98 to 227 | **Missed:** 515 to 697 | 893 |
| Meridian, run 4 | 18,000 | 150, falling to 110 | 9 to 21 | **Missed:** 32 to 71 | 34 |
