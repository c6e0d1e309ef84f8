# The slowest acquire after a server fails

## Problem

The target is 500 ms when any server is killed or frozen, and 100 ms in a planned restart. In the fleet, a killed leader cost 491 and 524 ms, a frozen gateway
557 and 790 ms, and a planned restart 110 ms. On loopback, where one of three gateways has 2,700 clients, a kill cost 1.2 to 2.2 s.

Unless stated otherwise, the figures below are from scenarios at `--scale 0.25` on 12 cores of a machine whose other cores and disk were busy. Each server had two processors.
A fault then displaces 450 to 1,150 clients, about as many as in the fleet. Each run has three faults. No request failed, and no session was lost.

## Where the time goes

| Step | Idle round trips | Duration here, ms | Applies to |
|---|---|---|---|
| Election timeout | none | 240 | A frozen leader, or a dead machine |
| The kernel ends the process; the next tick; the first campaign fails if its log is shorter | 1 | 35 to 130 | A killed leader |
| Pre-vote, vote, first commit and the announcement, with three syncs | 3.5 | about 25, with the wait for a tick | Any leader |
| Silence before a `PING`, and its timeout | none | 250 | A frozen gateway |
| TCP, TLS, the first `PING`, and the request | 4, and a commit | 12 for a lone client | Any gateway |
| The wait behind the other displaced clients' handshakes | none | 40 to 450 | Any gateway |

The first three rows overlap the last three. The two rows for a leader's election are differences between measured gaps, and were not traced. At the fleet's idle round trip of
1 to 3 ms, all round trips together are under 30 ms. The rest is two timeouts and the processor time of handshakes.

## The election

`leader-kill` and `leader-freeze` at 18,000 operations/s. The **gap** is the longest time without any grant. Semicolons separate runs, and those of the kills alternate.

| Design | Fault | Gap, ms | Slowest acquire, ms |
|---|---|---|---|
| Each follower draws a timeout of 240 to 360 ms | Freeze | 312, 302, 369 | 377, 360, 442 |
| **The followers campaign in a fixed order, the first after 240 ms** | Freeze | 264, 267, 265 | 393, 328, 360 |
| Random timeouts | Kill | 327, 304, 302; 279, 321, 287; 379, 300, 315 | 377, 410, 508; 328, 377, 328; 459, 442, 410 |
| **That order, and no timeout once a connection to the leader has closed and the next dial has failed** | Kill | 81, 134, 60; 85, 82, 154; 67, 104, 107 | 377, 377, 188; 229, 344, 492; 213, 410, 475 |

The gap after a kill fell to a third, but **the slowest acquire hardly changed here**, because the leader is also a gateway with a third of the clients. In the fleet the leader has few or no clients.

A closed connection alone would be evidence too weak: a replaced certificate closes the connections of all followers at once. A wrong report at a minority ends in the pre-vote.
A shorter election timeout was not tried: it would depose a leader that only stalls.

## The client

`follower-freeze` at 45,000 operations/s, one run each. The commit "Add switches for a standby connection and for the PING timeouts" has both designs, and both were rejected.

| Design | Slowest acquire, ms | Cost |
|---|---|---|
| **A `PING` timeout of 150 ms** | 426, 459, 492 | With 1,200 clients and the whole cluster overloaded on two cores: 274 and 438 new connections |
| 100 ms | not run | 1,599 and 1,647 |
| 50 ms | 393, 360, 328 | 2,315 and 1,665 |
| An idle standby connection to a second gateway | 279, 262, 279. After a leader's kill: 86, 119, 106 | Twice the open connections, and 12,120 new ones instead of 4,816. The median second's p99 rose from about 10 to 20 ms |

A shorter timeout gains what it removes, but starts a reconnect storm exactly when the machines have no processor time for one.

The standby removes the wait for handshakes, and is the only design that could meet the target with three gateways at the peak. But a failure then costs about four handshakes per displaced
client, against a limit of 1.2, because the clients whose standby has failed dial too. Every healthy second pays for its pings and memory. A [host agent](../docs/operating/agent.md) removes
the same wait with one connection per machine, and more gateways divide it. [A later design](standby-connections.md) has a standby.

**A lagging gateway doubled the handshakes.** Up to a fifth of a fleet's gateways send their clients away for a small lag. A client that dialed one completed a handshake on that slow machine, put the connection aside,
and dialed again while its requests waited. With 20 displaced machines, some machine nearly always did. Such a gateway now serves the client and redirects it afterwards. This was found by reading, as a
candidate for the 790 ms. Lag needs five gateways, so no run here measured it.

**Wrong guess:** that a client which is short of CPU suspects its gateway because its own timer is late. Adding twice that lateness to the `PING` timeout left 7,090 suspicions in a
reconnect of 8,000 clients on five cores, against 5,957. It was not kept.

With all 8,000 clients at 18,000 operations/s, `leader-freeze` had gaps of 295, 276 and 276 ms, and slowest acquires of 623, 590 and 590 ms. A freeze costs less than a kill at that
rate, because each client dials only once it has a request. Letting idle clients wait after a kill too was not built.

## Planned restarts

At 45,000 operations/s, one run each:

| Design | Gap, ms | Slowest acquire, ms |
|---|---|---|
| 578a659 closes 1,000 connections a second | 18, 25, 33 | 57, 59, 61 |
| **Clients are redirected, and connect before they disconnect** | 15, 48, 19 | 45, 53, 49 |

By the logs, the handover itself takes 1.4 to 3.7 ms: 2.5 round trips and three syncs. The fleet's 110 ms equalled the slowest acquire of a healthy second, so only the ordinary tail can lower it.

## Faults that these runs found

- **A gateway that resumed after a freeze declared every group unreachable,** and rejected the requests in its sockets. It now gives the leaders 0.8 s to answer first. That is the probable cause of
  the 730 failed requests of an earlier `leader-freeze`.
- **A member stayed in recovery in an idle group** if its disk was from an abandoned timeline and had a higher commit index than the leader. It accepted every heartbeat, so the leader never probed its log. The
  new order of campaigns changed a unit test's random draws, which exposed it. Such a member now rejects the heartbeat's commit index.
- **The scenarios counted steering as reconnects.** A gateway that returns is refilled, which gave 1.5 to 2.1 new connections per displaced client. Those redirects now have a limit of their own, and the
  rest were 0.96 to 1.11.

## All clients at once

`mass-reconnect` at the peak, on an otherwise idle machine with 32 cores, alternately. No run had a failed request, a lost session or an election. The counts include redirects.

| Servers | New connections per client | Slowest acquire, s |
|---|---|---|
| a85943e; the host withheld 8% of the CPU from its first run | 1.59, 1.34, 1.12 | 2.8, 1.5, 1.4 |
| With the changes above | 1.25, 1.25, 1.28 | 1.5, 1.7, 1.6 |

That misses the scenario's limit of 1.2. With the generator on five cores, about two thirds of the excess were redirects that restored the balance. The rest were dials that timed out or were canceled while the
generator's own goroutines waited up to 0.6 s for a processor. On those cores, `follower-kill-one-core` had 1.22 new connections per displaced client besides the redirects, and
slowest acquires of 1.8, 2.9 and 2.6 s.
