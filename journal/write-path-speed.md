# Making the write path fast

All figures are from `meridian-bench compare --systems meridian` on a 32-vCPU virtual machine that ran nothing else: three
replicas of 4 cores, one shared disk, TLS and fsync on, answers checked. Variants ran alternately, three times each, from
one binary with temporary switches. "At 60k" means 60,000 operations/s on 8,000 connections for 3 s. The host had other
tenants, so differences under about 15% in a p99 mean little.

## The problem

The baseline spent 2.5 ms of server CPU on one handoff and 105 µs on a sparse operation, but 2.6 µs on a pipelined one.
`perf` counted about 65 context switches per handoff; switching and waking were 38% of all samples, and the runtime's
monitor thread 18%. On this machine a loopback round trip between two idle processes takes 0.13 to 0.2 ms. So the cost
was thread wake-ups, not work.

## Changes, each measured by turning it off

The reference for the first three rows is the build with all of them on: 967, 917, 909 handoffs/s; at 60k, 83, 80, 82 µs per
operation and a p50 of 2.8, 2.7, 2.7 ms.

| Change | Without it | Verdict |
|---|---|---|
| The goroutine that brings input runs an idle actor | 828, 919, 905 handoffs/s; 90, 87, 89 µs | kept: 8% of the CPU; no clear gain in latency |
| Small peer messages are written by their sender, without blocking | 806, 874, 836 handoffs/s; p50 3.2, 3.2, 3.0 ms | kept: 10% more handoffs, 0.4 ms |
| A busy socket reader polls only every 250 µs (commit `e85ddff`) | 78, 75, 79 µs; p50 2.5, 2.4, 2.5 ms | **removed**: worse in both |
| Gateways hold requests while 2 batches are unanswered (commit `d1e817e`) | 93, 91, 95 µs; p50 2.2, 2.2, 2.5 ms | **removed**: 12% less CPU for 0.4 ms more; with 6 batches, 8% and no change in latency. It returned, for congested groups only, once 30 gateways showed its worth (`separate-machines.md`) |
| The leader applies 64 KiB per pass instead of 1 MiB | 1.02, 0.87, 1.07M pipelined, against 1.21, 1.16, 1.20M | kept: 17% |

A few `epoll` readers also replaced the goroutine per connection. That had no switch, so it was not measured alone. With it
and the first two rows, 200,000 operations/s ran at a p99 of 9 to 12 ms, where the baseline had 14 to 22 ms at 100,000.

## Wrong guesses

- **Fewer wake-ups would double the handoff rate.** They gave about 5% over the baseline. With the logs on tmpfs, as a
  diagnostic, it was 1,430 to 1,580/s: the sync is a third of a handoff, and the six network hops most of the rest.
- **Pacing the readers would save wake-ups.** The timer is itself a wake-up, and programming it is an exit to the hypervisor.
- **Larger batches would help at high rates.** One batch per gateway, one entry in flight and one reader used the least CPU
  (32 µs at 200k), and doubled the p99 to 20 to 22 ms. Every stop-and-wait stage adds half of its cycle. The leader now allows
  4 partial entries in flight; 2, 4 and 8 could not be told apart.
- **Garbage collection caused the tail.** `GOGC=1000` gave 6.5, 4.8, 4.5 ms at 60k against 5.1, 5.1, 5.3. The table has no
  pointers, so the default stays.
- **Apply speed limited pipelined throughput.** Halving the apply cost changed nothing, nor did tmpfs, and the leader used only
  1.2 cores. One pass applied 1 MiB, which was everything in flight, and proposed nothing meanwhile, so the requests moved
  through the stages as one wave. With 64 KiB the stages overlap. Only then did more requests in flight help: 49,152 gave 1.50
  to 1.63M/s, against 1.02 to 1.24M/s before. The comparison now uses that number.

## Trade-offs built both ways

| | Handoffs/s | p99 at 60k (ms) | CPU at 60k (µs) | p99 at 150k (ms) |
|---|---|---|---|---|
| Clients at any gateway (**default**) | 868, 910, 974 | 5.1, 4.3, 3.6 | 96 to 101 | 8.4, 8.9, 7.3 |
| Clients at the leader (`--leader-only`) | 1,072, 1,078, 1,139 | 5.3, 4.1, 4.4 | 67 to 69 | 72, 43, 59 |
| 5 replicas (`--replicas 5`) | 766, 785, 787 | 4.7, 4.3, 4.3 | 128 to 131 | not run |

Going straight to the leader saves a hop and a third of the CPU, but puts every socket on four cores, and every client has
to reconnect when the leader fails. Five replicas cost 14% of the handoff rate and 6% of the pipelined rate (0.98 to 1.04M
against 1.03 to 1.10M, before the last change above), with five syncs on one disk. They remain the recommendation for production.

| p50 / p99 at 60k (ms) | Healthy disks | Leader's sync delayed by 20 ms |
|---|---|---|
| Apply at the commit index (**kept**) | 2.4 / 5.1, 2.0 / 4.3, 1.9 / 3.6 | 2.2 / 4.8, 2.1 / 4.1, 2.0 / 4.2 |
| Apply after the local sync (commit `2d8c26d`) | 2.4 / 6.4, 2.1 / 4.0, 2.0 / 4.1 | 57 / 69, 57 / 69, 57 / 69 |

## What is left

At 200,000 sparse operations/s a server-side operation costs 34 to 40 µs. In a profile taken on a busier machine, `sendto` was
25%, `recvfrom` 13%, `epoll` 6%, TLS 13%, apply 13% (on three replicas together) and the scheduler 4%. Much of the rest is cache
misses on per-connection state. Not tried: `io_uring`, huge pages, and busy polling, which would buy latency with idle cores.
