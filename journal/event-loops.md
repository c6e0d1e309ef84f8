# Event loops with their own threads: built and rejected

## Problem

A handoff took 1.1 ms, of which the sync was a third, and a sparse operation cost 41 µs of server CPU in a flat profile.
Small C programs gave the limits of the 32-vCPU virtual machine:

| | µs |
|---|---|
| A loopback TCP hop to a sleeping thread | 39 to 42 |
| The same to a polling thread, with or without `sched_yield` | 5.4 to 5.9 |
| A cache line moves to another core | 0.10 to 0.42 |
| One `fdatasync` | 191 |
| The second of three concurrent ones on one disk | 335 |
| The same with `O_DIRECT`; with `O_DSYNC` too; with polled asynchronous I/O | 338; 365; 348 |

So polling and core affinity looked worth more than any further tuning of the code.

## The prototype (commit `914f7f9`)

One loop reads the peer sockets and runs the actors. It polls for up to 1 ms while events are less than 0.5 ms apart. Three
shards each read and write their own clients, and a fifth thread syncs the log. Each waits in `epoll_wait` itself, with an
additional Go processor, so the kernel schedules them and the Go scheduler does not.

Three replicas of 4 cores, three alternating runs. Each table is one series on one machine.

| | Handoffs/s | Cores per server | p99 at 200,000 operations/s, ms |
|---|---|---|---|
| Goroutines (`2a54439`) | 892, 909, 887 | 0.7 | 11.6, 9.4, 12.5 |
| Loops, no polling | 936, 1,002, 1,008 | 0.6 | 12.9, 15.5, 11.8 |
| Loops, the first one polls | 1,152, 1,178, 1,205 | 1.2 | 15.6, 14.7, 12.0 |
| The log's thread polls too | 1,358, 1,314, 1,200 | 1.3 | 11.7, 12.7, 11.8 |

| | Handoffs/s | p99 at 60,000, ms | Cores per server, renewals only |
|---|---|---|---|
| Goroutines | 887, 906, 831 | **4.4, 3.8, 4.8** | 0.11 to 0.14 |
| Loops | 1,157, 1,234, 1,096 | **7.4, 7.0, 7.2** | 0.17 to 0.21 |
| Loops that wait in an ordinary system call | 1,078, 1,176, 1,074 | 5.4, 6.2, 6.2 | 0.24 to 0.29 |
| Loops, with a goroutine for each sync | 1,068, 1,048, 1,000 | 7.0, 8.1, 6.9 | not run |

With every thread on the path polling, at 2.3 cores per server, a third series gave 1,176, 1,512 and 1,430 handoffs/s against
896, 926 and 950. Three times ZooKeeper is about 1,650. No server design that we know reaches that on this machine: the
quorum's sync and the clients' own wake-ups remain. Pipelined throughput was 3 to 14% lower with the loops.

## Decision

The loops gain a third in handoffs and still miss that target. They lose in the acquire p99, which is the headline, and in
idle CPU. We kept the goroutines. Two parts were taken over: client sockets without `os.File`, and counters that are updated once
per round.

## Wrong guesses

- **Reading and writing a connection on one core would remove half of the cache misses.** CPU per operation stayed at 40 µs.
  In a profile on a busy machine, two thirds of a shard's time was in the kernel's TCP code.
- **The kernel would schedule the threads well.** On that machine a server's threads waited for a CPU for 1.3 s per second
  while 1.4 cores were idle. Its tick is 4 ms. With more Go processors than cores, the collector's threads compete with the
  loops, and 60 to 70% of the slow requests coincided with a server's collection.
- **Pinning would fix that.** It lowered the median at 240,000 operations/s from 4.2, 4.8, 4.0 to 3.2, 3.3, 3.0 ms, and not the p99
  (7.9, 13.3, 8.4 against 11.1, 8.7, 6.4). With pinning and rarer collections, the one undisturbed run at 60,000 had 5.4 ms
  against 3.8. A 100 µs scheduler slice had no clear effect.
- **Halted virtual CPUs were the cost of a wake-up.** An idle-priority busy loop on every CPU *lowered* the old design's handoff
  rate, from 852, 1,075, 905 to 768, 910, 837.
- **Huge pages would remove the misses.** With `MADV_HUGEPAGE` and `MADV_COLLAPSE` on the heap, an operation cost 40.5, 41.2 and
  41.6 µs against 41.2, 41.3 and 41.3. We did not check how the host maps those pages.

`io_uring` was not built: entering the kernel is about 1% of the profile, and the TCP work would remain.
