# Client sockets at the gateway

## Problem

Earlier spikes put a request on a sparse TLS connection at 20 to 45 µs of CPU, against 1 µs for a batched command. The
gateway also must not let one client that stops reading delay another, and `crypto/tls` cannot resume a partial write.

## Method

A gateway with a mock leader that answers at once, in one process pinned to 4 cores of a 32-vCPU AMD EPYC virtual machine,
`GOGC=400`, mutual TLS, loopback. Clients ran in another process on other cores, in a closed loop. Other jobs shared the
machine (load average about 10). Each figure is from 2 s, and variants ran alternately. The two-process harness was not
kept; `BenchmarkRequests` in `internal/gateway` is a one-process version.

## Writing responses

| Option | 8,000 connections, 1 request in flight on each | µs of CPU per request |
|---|---|---|
| A pool of writers, 16 connections per wake-up (chosen) | 83k, 82k, 83k requests/s | 42.5, 43.4, 42.8 |
| A new goroutine for each write | 79k, 85k, 87k | 43.1, 44.7, 42.3 |
| A permanent writer goroutine per connection | not measured; it adds a stack per connection | |
| Floor: the reader writes a constant reply, with no router | 114k, 141k, 133k | 30.7, 26.2, 27.0 |

The floor is from a second series, in which the pool gave 81k, 89k and 81k. With 64 connections and 128 requests in flight
on each, the pool gave 1.82M, 1.93M and 1.62M requests/s at 1.2 to 1.3 µs, with the mock leader on the router's thread.

TLS writes into a buffer, which one non-blocking `write` sends. Only a full socket gets its own goroutine. Output and
decoding buffers are pooled, so a connection holds 16 KiB of live heap and stack.

**Wrong guess.** The pool was built to save a goroutine wake-up per response. At saturation that saving is below the noise.
It stays because it bounds the runnable goroutines that an actor loop can queue behind; that benefit is reasoned, not measured.

**Where the time goes.** 31% is the `write` system call, which on loopback includes delivery, 13% is `read`, 5% the Go
scheduler and 4% the mock leader. Decoding, validating and authorizing take 3%. The remainder is spread thinly, and trivial
functions such as `xorNonceAEAD.Overhead` take 2% each, which suggests cache misses on per-connection state. The gateway is
1.5 times above the floor. Three such gateways would carry about 250k sparse requests/s with no replica beside them, so
300k/s needs more gateways, or clients that put several requests in a frame.

**Not tried.** Go reads once more after each request and gets `EAGAIN`. Avoiding that needs the whole read loop inside one
`RawConn.Read` callback, and can miss a FIN that arrives with the data. It could save only part of the 13%.

## Reconnect storms

The first version ran every TLS handshake as soon as it could. Rereading it against the case of a failed gateway raised the
question of where an actor loop would be in the run queue. Test: 8,000 connections opened within 1 s, while a separate
process sent one request at a time on an existing connection.

| Concurrent handshakes | All connected after | Existing client's p99 | Longest delay of the actor loop |
|---|---|---|---|
| Unbounded | 2.0, 2.2, 2.2 s | 289, 170, 154 ms | 191, 169, 138 ms (269, 242, 71 ms in another series) |
| Half of the processors (chosen) | 4.3, 4.0, 3.9 s | 5.4, 4.9, 4.4 ms | 12, 12, 11 ms (13, 11, 21 ms) |

The regional election timeout is 240 ms, so an unbounded storm could have deposed a leader in the same process. The price
is that the last client connects 2 s later, against a default session TTL of 10 s. A handshake gives up its slot while it
waits for the client, so silent connections exclude nobody.

**Measurement error.** The probe first ran inside the process that opened the 8,000 connections, and reported maxima of 50
to 500 ms even with the bound. That was the client's own run queue.
