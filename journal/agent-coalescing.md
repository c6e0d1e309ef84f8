# Coalescing at the host agent

## Problem

In a fleet, a gateway's cost is packets, and an agent sent 0.8 per operation. The agent also used about 80 µs of its host's one core per
operation. The goal was one write per 4 ms when answers take 20 ms, and half of that CPU.

## Method

The agent and one process with 41 clients shared one core. They sent 920 operations/s, open loop, over TLS to a dev cluster, through a proxy
that delayed responses by 18 ms and counted its reads. Each row is three alternating runs of 5 s. Other jobs kept the load average of the
32-core virtual machine at 40 to 65, so only the counts are precise.

| Design | CPU per operation, µs | Wake-ups per operation | Writes per operation |
|---|---|---|---|
| 578a659 | 103, 95, 103 | 1.39 | 0.68 |
| Sleep after each write, with a Go timer | 98, 105, 94 | 0.91 | 0.25 |
| The same with a timerfd | 89, 96, 99 | 0.56 | 0.27 |
| A response ends the sleep, within a quarter of the interval | 90, 86, 86 | 0.48 | 0.25 |
| **Within a half** | 76, 77, 71 | 0.44 | 0.24 |

A later series, at a quieter moment, gave 63, 78 and 63 µs for 578a659, and 32, 49 and 50 for the last row. The gain is thus a quarter to a
third, and **the goal of a half is missed**. The remaining profile is flat: 23% in `sendto`, which on loopback includes the receiver's TCP, 12%
in `recvfrom`, 13% in `epoll_pwait`, and no Go function above 2%. Cold caches after each idle period probably explain it; the machine has no
hardware counters. One polling goroutine without coalescing gains nothing measurable: 57, 65 and 69 µs against 67, 74 and 62, with no delay.

The price is 3 ms at the median, from 20.7 to 23.7 ms, on a gateway that has nothing to gain from fewer packets.

## Decisions

- Requests wait in the clients' sockets, not in the agent's buffer. A buffer saves the same packets, but no wake-up.
- The interval runs from the previous write, so an idle host and a sequential client never wait.
- It follows the minimum of eight samples. A mean would let requests for other regions delay local ones.
- The gateway needs no timer. It already answers the requests of one packet for one group in one write: there were 1.08 responses per
  write, and 0.26 per operation instead of 0.65. A host that uses several groups gets one per group, which was not measured.

## What failed

The first version slept and still had 1.3 wake-ups per operation. `netio.Poller` assumed that `EPOLLONESHOT` disarms its inner epoll
instance, but that happens only when `epoll_wait` returns the event, and Go's poller merely checks readiness. Every client write woke the
sleeping agent. `Poller.Disarm` removes those wake-ups; the table includes it.

## A change of gateway

The agent closes its clients' connections once it has the new gateway, and they repeat what is unanswered. In `BenchmarkChangeOfGateway`, 41
clients each acquire and release a lock in 3.4 ms normally, and in 8.5 ms directly after a redirect (medians of 15; the slowest took 13.9 ms).
Keeping the local sockets open would need a new event in every client library to save part of those 5 ms, so it was not built. The latency samples
are discarded at the change, so no handshake waits for a write interval.

## Half of the CPU, and what the interval costs

The method above was repeated for 4 s per run, with a [generator that no longer occupies its processor](sparse-path.md#the-generator-delayed-its-own-requests).
The commit "Trace the stages of sparse requests, with scheduling variants" has the variants.

| Design | CPU per operation, µs | p50, ms | p99, ms |
|---|---|---|---|
| 578a659 | 60, 90, 84 | 19.6, 20.1, 19.8 | 22.2, 24.1, 24.0 |
| **Coalescing as above, for up to 4 ms** | 30, 49, 43 | 22.4, 22.7, 22.7 | 26.5, 27.5, 27.4 |
| For up to 2 ms | 60, 65, 65 | 21.2, 21.3, 21.3 | 24.9, 25.2, 24.4 |
| For up to 8 ms | 35, 35, 27 | 25.8, 26.5, 25.1 | 38.0, 35.1, 32.6 |
| 4 ms, and the goroutine that reads a response also reads the next requests | 30, 60, 38 | 22.2, 23.2, 22.4 | 26.5, 28.0, 26.9 |

The unchanged agent thus uses 50 to 54% of the old one's CPU while answers take 20 ms. In the fleet it was about 80%, so the goal is missed there. The earlier series probably charged it for sharing a core with that generator.
The last design saves a goroutine switch per write, and gains nothing measurable: over half of the time is in system calls, two of which serve each operation's Unix socket.

On two cores, `GOMAXPROCS=1` instead of 4 gave 43, 49 and 24 µs against 49, 57 and 35. That is under 1% of a core at this load, and would limit a pipelined client to one core, so it is not the default.

By these figures, no interval brings the fleet's p99 from about 38 ms to 30. The agent adds 3 ms at the median and 3 to 4 ms at p99, and halving that doubles the gateways' packets.
Three idle round trips and a sync take 8 ms there. The rest follows the leader's and the gateways' hosts ([steering](steering.md#what-remains)).
