# Reconnect storms

## Problem

With 8,000 clients and one core per server, killing a follower caused 3 to 7 new connections per displaced client, and in
some runs sessions expired. Three things fed each other:

- A client dialed a second gateway if the first took 500 ms, so a gateway that was slow because of handshakes got more of them.
- Handshakes had "half of the processors", which on one processor is all of it. Go polls sockets only when a processor is idle,
  or every 10 ms, so connected clients' pings were late, and they dialed too.
- The second half of each handshake queued behind the first half of all others, so all finished late, and the gateway completed
  those whose clients had left.

## Telling a busy gateway from a frozen one

The kernel accepts connections for a frozen process, so a client sees the same in both cases: a connection and no reply.

| Option | Result |
|---|---|
| Longer timeouts, such as 3 s | A frozen gateway then costs 3 s, against a target of 1 s. Not built. |
| A standby connection per client | No handshake during a failover, but twice the connections and pings, and a lost gateway displaces twice as many. Not built. |
| TLS session resumption | The ticket comes from the dead gateway, so a region would need shared, rotated ticket keys. Go resumes only with a new key exchange, so about half of the cost remains. Not built. |
| **Send the first byte of the `ServerHello` when a handshake is queued** | Chosen. The byte is constant, so TLS is unchanged and older clients are unaffected. It costs one packet, only under load. |

## Scheduling on one core

`scenario follower-kill-one-core`, three faults per run, one run each on a machine with a load average of 25 to 40:

| Design | Connections per displaced client | Lost sessions | Failed requests |
|---|---|---|---|
| Before | 4.8 | 456 | 2,665 |
| One dial at a time; handshakes run for 3 ms and pause for 1 ms | 2.2 | 0 | 2,998 |
| The pause also waits for the run queue | 1.35 | 0 | 5,815 |
| **The next time slice is three times the pause** | 1.5 | 0 | 445 |

A fixed pause was too short to accept the new sockets and send their first bytes within 500 ms. Waiting for the run queue
starved the handshakes, so that dials reached their 5 s limit. Most of the extra connections in the last row were opened
seconds after the last fault, when connected clients found their gateways silent; the cause of that stall was not found.

The final design and commit `2c1a8f9`, alternately, on 12 cores of a machine whose other cores ran `renewals-1000`:

| | Connections per displaced client | Lost sessions | Failed requests | Slowest acquire after the first fault, s |
|---|---|---|---|---|
| Before | no recovery in 28 s; 7.0; 2.9 | unknown; 490; 0 | unknown; 46,417; 63 | unknown; 3.7; 3.4 |
| After | 1.06; 1.11; 1.05 | 0; 0; 0 | 484; 96; 32 | 3.0; 2.4; 2.4 |

The 1 s target is **missed** on one core. Each surviving gateway needs 1,350 handshakes of about 0.75 ms, which is the whole
second, beside its other work. The failed requests waited 3 s for a connection.

## Four cores

One run each, below the peak rate, on a machine with a load average of 50 or more, so the latencies are upper bounds at best:

| Scenario, operations/s | Connections per displaced client | Failed requests | Slowest acquire after each fault, s |
|---|---|---|---|
| `follower-freeze`, 18,000 | 1.00 | 0 | 0.82; 1.25; 0.72 |
| `leader-kill`, 60,000, before | 2.6 | 273 | 4.2; 3.7; 1.0 |
| `leader-kill`, 60,000 | 1.20 | 0 | 2.6; 3.1; 1.8 |
| `mass-reconnect`, 60,000 | 1.35 | 20 | 3.3 |

None of them lost a session.

## The cost of a handshake

Median CPU time of the server's thread in µs, over 200 interleaved handshakes, three times, on a busy machine:

| Variant | µs |
|---|---|
| X25519MLKEM768, Go's default | 1,286; 1,244; 1,176 |
| **Each client certificate's chain is verified once** | 1,174; 1,154; 1,061 |
| And SecP256r1MLKEM768 | 1,162; 1,117; 1,017 |
| And P-256 without ML-KEM | 999; 996; 911 |

The cache helps only instances that share a certificate or return to a gateway. **Wrong guess:** P-256 has an assembly
implementation, so its hybrid was expected to save 8%; it saved 3%, and was dropped. Omitting ML-KEM would save 14%, which does
not reach the target, and would give up post-quantum secrecy.

## Left open

A restarted gateway gets no clients back. After three faults in a row, one gateway had 5,500 of the 8,000.
