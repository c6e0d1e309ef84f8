# Standby connections

## Problem

At the peak, a killed leader delayed some acquires by 0.75 to 1.1 s, while grants stopped for only 0.1 s. Its process is also the gateway of a third of the
clients, which all made a TLS handshake at once. [An earlier standby](failover-time.md#the-client) was rejected for its idle cost and its additional handshakes.

## Design

| Question | Options | Choice |
|---|---|---|
| How does a gateway recognize a standby? | By its having sent only `PING`, which needs no protocol change; by a flag | The flag. Without it, standbys would use up a `max_connections` that an operator chose for 0.6.0. So a gateway of 0.6.0 gets none |
| Are requests sent at once, or after a `PING`? | | After one. That round trip gives the directory position, the degradation and the connection limit, so an activation ends as a handshake does, in all four clients |
| When is the gateway's certificate checked again? | At each periodic `PING`; at the activation | At the activation. A failover of 0.6.0 rejects a certificate that was revoked a moment earlier, and this one must too |
| What becomes of the connection that a redirect replaces? | It closes; it becomes the standby | The standby, so that refilling a gateway that has returned costs few handshakes. An agent's closes, because its `PING` would belong to a stream |
| Who paces the replacements? | A constant in the clients; the gateway | The gateway reports a period from its connections and processors. The host ID selects the time within it, because clients of one machine that dialed at different times would choose different gateways |
| Is there a standby behind one load balancer address? | | No. It would often reach the same gateway, and finding another takes repeated handshakes |

## Results

Three alternating runs of three faults each at the peak, on an otherwise idle machine with 32 cores, before the changes of the next two sections. The host withheld 3 to 16 s of CPU in 150 s.
No request failed, and no lock was lost.

| Slowest local acquire, ms | Without | With standbys |
|---|---|---|
| `leader-kill` | 754, 819, 852; 786, 1,114, 786; 754, 1,049, 819 | 229, 344, 311; 254, 295, 295; 262, 295, 295 |
| `leader-freeze` | 918, 1,016, 786; 983, 786, 950; 786, 950, 819 | 393, 410, 426; 442, 410, 393; 426, 410, 393 |
| `planned-restart` | 39, 61, 49; 41, 90, 86; 78, 61, 63 | 74, 59, 82; 98, 55, 90; 59, 70, 55 |

| New connections in three faults, thousands | Without | With standbys |
|---|---|---|
| `leader-kill` | about 17 | 21.2 to 21.9 |
| `leader-freeze` | 16 to 17 | 2.7 to 3.8 |
| `planned-restart` | 14.5 to 15.2 | 19.4 to 20.1 |

**A kill costs more handshakes than before,** because the gateway also had about as many standbys as clients. That is about 1.2 for each lost connection, redirects included, and no request waits for them.
One for each displaced client is impossible with a standby. A freeze of 3 s costs few, because the old connection becomes the standby.

8,000 standbys added 22 KiB each to the RSS of an otherwise idle gateway, and 0.15 cores, or 94 µs for each `PING`, which wakes a thread there. A longer interval would need a longer idle timeout at gateways and proxies, and was not tried.

## The first version collapsed on too few processors

With 4,800 clients, the generator and all fifteen servers on four busy CPUs, the build without standbys recovered from each kill. The first version did not. Its replacements, at 1,000 a second, slowed the gateways. That made connections suspect and gateways degraded, both of which closed standbys and caused more dials.

| Build | Slowest acquire of each kill, s | Lost sessions |
|---|---|---|
| Without standbys | 1.4, 1.8, 2.5; 1.4, 1.7, 3.0 | 0; 0 |
| First version | 3.0, 10.0, 17.8; 2.6, 6.6, 11.0 | 14,382; 12,552 |
| A standby outlasts a failed activation and 30 s of degradation, each address is tried once, and the rate follows the processors | 0.6, 2.8, 5.5; 0.6, 2.4, 3.0 | 1,000; 0 |
| **A dial also follows a quick answer to a `PING`** | 1.4, 0.9, 1.4; 0.5, 0.8, 2.8 | 0; 0 |

The probe sees a shortage of CPU at both ends. Its limit doubles with the delay, so it needs no estimate of the network's round trip. Marking a standby's handshake in its `ClientHello`, so that a
gateway gives it only idle time, was considered. Python sets ALPN only per context, and proxies route by the server name.

## The order in which a killed process closes its sockets

Linux first frees a dead process's memory, and then releases its sockets from the highest descriptor down. A process that was killed in a virtual machine closed them at these times:

| Sockets; memory | Highest descriptor, ms | Lowest, ms |
|---|---|---|
| 2,700; 500 MiB | 71 | 112 |
| 5,400; 500 MiB | 103, 101 | 194, 184 |
| 5,400; 1 MiB | 3 | 70 |

Peer sockets are the oldest, so followers learned of a leader's exit last, and standbys doubled that delay. The peer listener and the connections within a region now have a duplicate at a high descriptor.
With 2,800 clients on four busy CPUs, the gaps were 191, 160, 137; 136, 176, 142 ms against 181, 238, 292; 135, 156, 210. In another run, followers learned of the exit after 27 to 39 ms, and had a leader after 39 to 67.
The gain at the peak has not been measured.

## What remains

These runs at the peak have the probe, but not the high descriptors.

| Scenario | Withheld, s | Gaps, ms | Slowest acquire, ms |
|---|---|---|---|
| `leader-kill` | 40; 54 | 138, 193, 187; 193, 165, 161 | 246, 377, 475; 295, 344, 377 |
| `planned-restart` | 3 | 17, 23, 24 | 63, 57, 45 |

The slowest acquire of a planned restart comes 2 to 3 s after the signal, and each kill has a second rise of 100 to 200 ms at that time. The handshakes of redirects and of new standbys fall into
those seconds, and so does the server's return. No run separates them. A lower rate of handshakes is the next thing to try, at the price of a longer time without a standby.

## An earlier activation

A log of each activation and of each slow acquire in `leader-freeze` showed who is slowest. The new leader serves after about 270 ms, and the backlog then saturates clients and servers for over 100 ms.
The frozen gateway's clients suspected it after 250 ms, so their timers, activations (up to 76 ms) and repeated requests all fell into that period.

The 150 ms for a `PING` were [chosen against storms of handshakes](failover-time.md#the-client), and an activation has none. In all four clients, it now starts after 50 ms, and a dial still after 150.
Alternating runs at a tenth of the peak on five busy CPUs, with three faults each:

| ms | After 150 ms | After 50 ms |
|---|---|---|
| Slowest acquire | 360, 377, 360; 393, 426, 426 | 328, 344, 328; 377, 328, 344 |
| Gap | 303, 279, 275; 299, 347, 358 | 269, 288, 266; 270, 287, 247 |
| New connections in the run | 435; 509 | 595; 661 |

At the peak on 32 cores, one run before had slowest acquires of 524, 557 and 442 ms, and one after had 360, 377 and 557. The host withheld 69 and 22 s, so they are not a fair pair.
The last 557 ms were not traced. A client that has no standby yet after the previous fault still needs a handshake.

The gap depends only on the election, so its difference shows the noise. The price is that a gateway which stalls for 150 to 250 ms now loses its active clients, until steering returns them.

**Each slow answer used to replace the busy timeout, also with a shorter one.** With 12,000 clients and all servers starved on five CPUs, the setup of `renewals-steady` made 84,000 dials that the old connection's answer then canceled.
Keeping the longest timeout for its 5 s left 39,000, in one run each. The setup's new connections fell from 132,000 to 85,000; 0.6.0 had 99,000 without standbys. Redirects that fail, about 9,000, are the next largest part.

## Slow endpoints

A pass waited for all lookups, so one name that never resolved delayed each reconnection by 5 s. It now waits 50 ms, and reads the known addresses again before each attempt. Not waiting at all would dial
the outdated addresses of a long-lived client first. Two more delays were of the same kind: an address that sent one byte held the pass for 5 s, and the repetitions at an unresponsive address postponed the next
attempt at one that had only refused. The next attempt now starts after 2 s. Less would bring back the [reconnect storms](reconnect-storms.md).

Node runs at most two system lookups at a time, so two names that hang still delay a third name's first lookup there. Addresses and earlier results are not affected.
