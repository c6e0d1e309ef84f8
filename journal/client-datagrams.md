# Datagrams between clients and gateways

## Problem

At the hot region's peak, half of the servers' CPU was the kernel's work on sockets, mostly those of clients ([the commit cycle](commit-cycle.md#what-remains)). A prototype without
retransmission, ordering or key updates had gained 11 to 26% of the median, with a p99.9 that seemed worse. [The design](../docs/design/datagrams.md) had to add all of that without adding packets.

## Design

| Question | Options | Choice |
|---|---|---|
| What is reliable? | Each request, by the client's retries; QUIC; one sequence of bytes over both paths | The sequence, so nothing above the link changes. Retries would reorder a session's commands and lose events. QUIC acknowledges in packets of its own, and still needs a fallback |
| How are losses and reordering repaired? | A reorder buffer with selective acknowledgements; each datagram repeats all unacknowledged bytes | Repetition. A receiver has no buffer, the replay window is one number, and the window of one datagram sends pipelined clients to TCP by itself |
| Who detects a lost response? | The gateway, with a timer and an acknowledgement of each response; the client | The client, so an operation is two packets. Parsing response IDs to learn what it awaits would miss renewals, so the gateway counts requests and sets a flag |
| How long is the timeout? | From the round trip; the 100 ms of the existing `PING` | 100 ms. Between virtual machines the hop had a p99 of 24 to 34 ms without any loss. An expiry alone suspends nothing: only a gap in the numbers does |
| Where do keys come from? | The TLS exporter; a secret in the first `PING`'s answer | The secret, as between nodes. Java has no exporter before version 25 |
| Are the nodes' datagrams reused? | | No. Those are a library's DTLS sessions, with a handshake and goroutines for each, and no batches. The JDK has no DTLS with pre-shared keys |
| How many readers has a gateway? | One for each socket reader, with a BPF program to steer by connection; one | One, at about 4 µs a datagram. A lock keeps a connection's two paths in order until their requests are submitted. Its several sockets only add buffer space |
| How many sockets has a Go client? | One each; one for up to 64 clients of a process | Shared. See below |

## Results

Three alternating pairs of `hot-peak` on an otherwise idle machine with 32 cores. No request failed, and no socket dropped a datagram.

| | Only TCP | With datagrams |
|---|---|---|
| Withheld by the host, s | 112, 23, 5 | 59, 31, 5 |
| p50, ms | 8.71, 4.40, 3.73 | 4.01, 3.68, 2.92 |
| p99, ms | 25.5, 12.5, 9.53 | 10.8, 9.03, 7.12 |
| p99.9, ms | 50.8, 19.0, 13.1 | 15.4, 13.5, **20.2** |
| Slowest, ms | 81, 31, 60 | 56, 28, 33 |
| Cores of the hot region's servers | 7.91, 8.47, 8.55 | 7.19, 7.30, 7.47 |
| Cores of the generator | 10.9 | 9.9 |
| Greatest RSS, MiB | 368, 349, 349 | 393, 384, 366 |
| Packets of all processes, millions | 19.5 | 13.6 datagrams and 3.4 segments |

The following ran on five busy CPUs.

| | Only TCP | With datagrams |
|---|---|---|
| Java, one caller, p50 of a cycle in µs; the paths alternate in one process | 1,479; 1,318; 1,240 | 1,413; 1,274; 1,193 |
| Go, one caller, the same in ms; separate runs | 1.58, 2.88, 2.66 | 1.54, 2.67, 2.44 |
| Go, 256 callers, thousand operations/s | 103, 117, 69 | 118, 130, 72; nearly all of it on TCP |
| `overload` at scale 0.05: the other traffic's p99, ms | 78, 78, 164, 131, 115, 147, 180 | 123, 127, 147, 197, 172, 115, 172 |
| Its goodput, share of the capacity | 0.35, 0.57, 0.36, 0.39, 0.36, 0.23, 0.39 | 0.43, 0.26, 0.33, 0.23, 0.65, 0.33, 0.23 |

The overload's runs differ more than its two columns. In the five with counters, the gateways rejected no datagram, and 5 of 230,000 were late.

## The p99.9

The prototype's p99.9 was 20 ms in its one quiet run, and so was that of the third run above. **We found no cause in the datagram path.** Ten further quiet runs, with the variants below and with
[early replies](../docs/design/early-replies.md), had 8.4 to 11.4 ms. A thousandth of a run is 30 ms of traffic, so one or two stalls decide that figure, and most runs had one bad second, at no fixed time.
Socket drops are excluded, because there were none, and each would cost 100 ms. The single reader was in all ten runs, and the generator collected garbage in none of them.
The two runs with 20 ms had no such records, so their stalls are unexplained, and the prototype was not run again.

## What failed

| Attempt | Outcome |
|---|---|
| A UDP socket for each client | With a standby, that is three descriptors, and a process with 8,000 clients exceeded its limit of 20,000. Sharing also lowered the generator from between 1.51 and 1.57 cores to 1.44. A shared socket's reader runs no callback |
| [Hiding that socket behind an epoll instance](patches/datagram-socket-behind-epoll.patch), because each send wakes Go's poller | 1.55 cores against 1.51 |
| Asynchronous calls send inline (the same patch) | 1.49 cores against 1.51, which is noise |
| [A busy gateway reads every 100 or 250 µs](patches/datagram-read-coalescing.patch) | At the peak, the p50 was 2.98, 2.93, 2.99 or 2.89, 2.93, 3.07 ms, against 2.73 and 2.76. The longer interval saved 4% of the servers' CPU, and the shorter one nothing |
| The router sends up to 32 replies itself (the same patch) | A p50 of 2.84 and 2.65 ms, and 7.72 and 7.52 cores against 7.78 and 7.81. Two quiet runs cannot separate that from noise |
| Up to 40 sockets at the gateway, for kernels with small buffers | They took the descriptors that handshakes need under a limit of 256. Twelve remain |

## What standbys cost

With 4,000 clients at a low rate, a replica's greatest RSS was 178 and 179 MiB with [standbys](standby-connections.md), and 145 and 146 without. That is 25 KiB for each, and explains the rise since 0.6.0.
The servers used 1.81 and 1.84 cores against 1.93 and 1.92, so their `PING`s are below the noise; they are 0.5% of the generator's profile.

A connection has 12.5 KB of live heap, which the collector doubles. About 9 KB are private to `crypto/tls`: its two input buffers, the ciphers and the parsed certificate. **That cost remains.** Freeing it needs a record layer
of our own, or standbys that hold a session ticket instead of a connection.

## Slow paths and repeats

Two faults remained. A path whose datagrams were slow but never lost stayed in use, because any datagram confirmed it. And under 3% loss the p99.9 was 206 ms, against 119 on TCP: a lost datagram cost
100 ms, and in about 6% of those cases TCP's repair lost a packet too, which is 0.36% of the requests.

| Fault | Options | Choice |
|---|---|---|
| A slow path | Compare the mean latencies of requests on both paths; race a probe against the write to TCP that it accompanies | The race. It needs no history, and load delays both answers alike. The reply names its probe, or a late one would pass for the next probe's. A wrong verdict costs 100 ms on TCP |
| Two losses | Repair on both paths after 100 ms; repeat in a datagram after 45 ms | The repeat. With the first, the response still depends on TCP alone, which is 0.18% of the requests. One repeat without a loss suppresses the next, so overload and remote namespaces get no more traffic |

Through a relay that drops 3% of the datagrams, 60 Go clients made 5,760 asynchronous acquires, twice for each variant. **TCP lost nothing there, so the 206 ms were not measured again.** They need a lost repair, and repairs are now 10 to 25 times rarer.

| | Without the repeat | With it |
|---|---|---|
| p99, ms | 101, 101 | 46, 46 |
| Acquires that reached the timeout | 100, 103 | 4, 10 |

The first version set no timer for a datagram that the writer goroutine sent, so asynchronous calls had no repeat. In the simulated network, a delay of 10, 30, 80 or 300 ms affects no request after the first 5 s.
In about one of 1,000 of its random runs, several losses delay a write by up to 140 ms instead of 115, as they did before. Restarting the timer from the last send did not remove that.
The test's seeds are fixed and its clock is simulated, so it never meets those runs by chance.

The gateway's idle timeout now counts datagrams. Before, a quiet client sent every second renewal on TCP, and a busy one wrote there every 4 s. Those intervals are now 20 s, and 256 datagrams.

## What remains

With early replies, two quiet runs had a p50 of 2.73 and 2.76 ms, a p99 of 6.0 and 6.5 ms, and 7.8 cores. The goal of three quarters of 0.6.0's CPU is missed, and fewer wake-ups of the reader do not reach it.

- Each operation is still two packets. A release's answer could wait for the next response, but a caller may be waiting for it.
- A request to another region outlasts the timeout, so on a quiet connection it costs a `PING` on TCP and a probe.
- A connection whose responses take over 100 ms uses TCP more, so a gateway that is far beyond its capacity gains nothing from datagrams.
- When a socket's buffer is full, the kernel drops any client's datagrams. A flood at the UDP port therefore costs the others 100 ms, before they use TCP.
