# Liveness and relaying on peer links

## Problem

Two requirements conflict if one timeout decides both. A cut link must be bypassed after about 1 s, and used again
about 0.5 s after it heals. A link with 2 s spikes and 3% loss must not be torn down.

## Options (reasoned about; only the last was built)

| Option | Objection |
|---|---|
| Leave it to TCP | Retransmission backoff doubles, so recovery can take as long again as the cut. |
| Close after 1 s without an answer | Every spike loses what is in flight and costs a handshake of three round trips. |
| Close after 5 s | Survives spikes, but shorter cuts still wait for TCP's backoff. |
| Routing from exchanged link tables | Constant traffic, quadratic in the node count, for a rare fault. |
| **Silence closes nothing** | Chosen. |

After 1 s without an acknowledgement a link dials replacements and probes relays, and keeps writing to its connection.
A replacement is adopted only if the old connection was silent during the whole handshake. The old one stays open
until it has had no acknowledgement for 20 s, so a false detection reorders messages and loses none.

- Dials overlap, because a dial that began during the cut is in backoff too. One has 15 s, and up to four have 1.5 s.
  At first their TLS handshakes overlapped as well, which caused a congestion collapse (`history-checker.md`). The
  figures below predate that fix.
- Probes travel end to end on the lane that needs the relay, and return through the same relay. That tests both
  directions and opens the connections that the traffic will use.
- Pings accompany messages at most every 200 ms, and go every 4 s on an idle connection. A silent lane makes the other
  lanes to that peer ping at once.
- The receiver also acknowledges progress inside a long frame, because a ping can be behind a snapshot.
- The destination trusts the relay's claim of the origin, if the three nodes are in three regions. End-to-end
  signatures were not built: Raft already assumes that no member lies.

## Measured

Loopback through the test proxy, no added delay, four runs (`go test -v -run 'Relay|Resumes' ./internal/transport`).

| Event | Until an envelope arrives |
|---|---|
| Cut of an established link, one way or both, relay not yet connected | 1.30 to 1.38 s |
| Heal of a blackhole | 0.11 to 0.50 s |
| Restart of a peer that sends nothing itself | 0.41 s |
| The relay stops, and the only other one is the second candidate of the same region | 2.8 to 3.0 s |
| 2 s stall on a link with a 250 ms round trip | 0 of 300 envelopes lost |

An idle full mesh of 22 nodes in one process (924 connections, GOMAXPROCS=2) used 3.5% of one core and 99 MiB in total.

A 1 GiB envelope took 8.8 s, including the comparison of its bytes. The progress acknowledgements were expected to
prevent silence there, but the link was silent once and replaced its connection. The probable cause, not confirmed, is
that encoding or growing the receive buffer takes over 1 s. The envelope arrived, because the old connection stays open.

The proxy stalls and discards bytes above TCP. Real packet loss was not part of these measurements.
