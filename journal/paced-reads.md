# Reading datagrams once for each batch, and what limits the sparse path

## Problem

At the peak, the servers use 7.7 cores, or 43 µs for each operation. The goals are 6.2 cores, a median of 2.5 ms and a p99 of 5.4 ms.
A busy gateway sends a batch every 0.5 ms, but its reader wakes for each few datagrams, which then only wait for that batch.

## The limit

| Cost for each operation | µs | From |
|---|---|---|
| The kernel sends the response, which on loopback includes its delivery and the client's wake-up | about 7 | A profile at 30,000 operations/s on busy CPUs |
| It receives the request | about 2 | The same |
| The gateway opens, checks, routes and seals | about 4 | The same |
| Three replicas apply | about 6 | [2 µs each](where-the-time-goes.md) |
| **Sum** | **19**, or 3.4 cores | Saturated servers [spend 25](sparse-path.md) |

The other 24 µs belong to batches, commits and wake-ups. The three servers switch threads 59,000 times a second, and in that profile 22% of the samples were in switches and in waking other cores.
No other function had over 2.5%. Larger batches remove that cost, and add their wait to the latency.

## Variants

One build switched variants every second, in three runs of `hot-peak` on an otherwise idle machine with 32 cores. Each figure is the median of eight seconds. The host withheld 223, 62 and 11 s, so the third run says most.

| Variant | p50, ms | p99, ms | Server cores |
|---|---|---|---|
| Unchanged | 4.99, 3.33, 2.75 | 13.1, 7.4, 6.1 | 6.92, 7.50, 7.70 |
| **Paced:** the reader sleeps until the next batch is due | 5.50, 3.20, 2.88 | 11.0, 7.2, 6.4 | 6.46, 7.19, 7.34 |
| Paced, from 16 unanswered requests instead of 64 | 5.76, 3.52, 2.81 | 12.3, 7.7, 6.4 | 6.42, 7.32, 7.21 |
| Paced, with two batches per latency instead of four | 5.25, 3.65, 3.07 | 13.1, 8.7, 7.2 | 6.28, 6.95, 7.11 |
| Paced, and the router sends the first 16 responses itself | 6.02, 3.46, 2.94 | 13.6, 7.3, 6.5 | 6.52, 7.33, 7.40 |
| That, and the reader wakes no idle thread | 5.76, 3.58, 2.94 | 12.3, 7.9, 6.3 | 6.61, 7.19, 7.36 |
| Asynchronous calls send on the caller's goroutine | 5.50, 3.26, 2.81 | 12.5, 8.3, 8.1 | 6.83, 7.68, 7.71 |

**Wrong guess:** that the reader's wake-ups were a large part of the switches. Pacing left them at 59,000 a second.

A second series had 15 seconds for each variant, and the host withheld 59, 164 and 20 s. It added a second design: the gateway answers each [repeat](client-datagrams.md#slow-paths-and-repeats), and that answer
replaces the `PING` on TCP and the probe that a request to another region costs.

| Variant | p50, ms | p99, ms | Server cores |
|---|---|---|---|
| Unchanged | 2.69, 3.33, 3.33 | 6.1, 22.5, 10.2 | 7.51, 7.48, 7.66 |
| Answered repeats | 2.69, 4.09, 3.20 | 5.9, 26.6, 11.8 | 7.60, 7.52, 7.61 |
| Those, and paced | 2.81, 4.09, 3.07 | 6.9, 19.5, 10.2 | 7.23, 7.26, 7.37 |
| Those, and paced from 16 requests | 2.69, 3.71, 3.20 | 6.4, 11.8, 10.2 | 7.02, 7.02, 7.35 |

## Decision

**Neither is kept.** [Pacing](patches/paced-reads.patch) saves 2 to 8% of the servers' CPU in every run, and lowers the p99 on noisy hosts. But in the run with the lowest p99 of each series it raised that by 4 to 17%, and the
p99 matters more than CPU whose goal it would still miss. The patch is a cleaner version of the measured code. [Answered repeats](patches/repeats-for-slow-responses.patch) replace TCP segments by about as many datagrams, and gained nothing.

## What stands in the way

- **The p99 is largely the generator's.** Its own lag was 2.4 to 3.0 ms at p99, of 7.1 ms in the quietest whole run. It spends 56 µs on an operation, so a burst asks for 25 cores where it has 15.
  Moving one system call to its pacers raised the p99 by 2 ms. One sender for all clients of a process would lower that cost, but only a generator has thousands of clients, so it was not built.
- **The sparse rate could not be measured.** In the one search, the host withheld 131 s. At 200,000 operations/s the servers used 5.6 of 12 cores and the generator 11.3, and the p99 of 25 ms followed the host. The result was 114,000.
  At 25 µs, 440,000 operations/s need 11 of the 12 cores.
- **Light load pays for commits, not for requests.** `mixed` cost 410 µs for each operation, with 7 in an entry. One region at 3,000 operations/s made 13 thread switches for each, and the datagram reader was 9% of its CPU.
  Only [timers of several milliseconds](light-load.md) come near 200 µs, and every blocking caller would wait for them.
- **A planned restart's slowest acquire** came within 0.5 s of the server's return in the two restarts whose times were logged, at a tenth of the peak on busy CPUs. So its catch-up is a likelier cause than handshakes. That was not isolated.
