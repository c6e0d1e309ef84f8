# Baseline

Commit `798cdef628812b0d0063608ed2721809b5721e0f` is the first on which the two-tier cluster and the load generator both
ran. Later versions are measured against it.

`meridian-bench compare --systems meridian`, three runs on an otherwise idle 32-vCPU AMD EPYC virtual machine: three replicas
of 4 cores on loopback with one shared disk, mutual TLS and fsync on, 3 s intervals, answers checked.

| Measurement | Runs |
|---|---|
| T1: acquire p99 at 60,000 operations/s on 8,000 connections, 8 s (ms) | 5.4, 6.1, 6.6 |
| The same, p50 (ms) | 2.2, 2.2, 2.3 |
| The same, server CPU per operation (µs) | 104, 105, 106 |
| T2: pipelined (operations/s) | 1,067,000, 1,238,000, 1,224,000 |
| T3: highest sparse rate with p99 <= 10 ms (operations/s) | 62,000, 84,000, 77,000 |
| T5: handoffs/s with 1,000 waiters | 865, 930, 886 |
| T12: RSS with 400,000 locks (MiB) | 111, 110, 114 |

Batching from the start gave T2 with about one core per server. The telling figure is T5's CPU: 2.5 ms of server time for
one handoff, which is about ten small messages and three syncs. The cost per batch, not per command, limits T1, T3 and T5.

## Against commit 6564519

Three alternating runs on one quiet machine, each commit with its own client and generator, and 49,152 pipelined requests in
flight for both.

| Measurement | Baseline | 6564519 |
|---|---|---|
| Acquire p99 at 100,000 operations/s (ms; first step of each search) | 18.8, 13.3, 10.6 | 7.3, 6.0, 6.2 |
| T2 (thousand operations/s) | 1,211, 1,294, 1,313 | 1,597, 1,724, 1,797 |
| T3 (thousand operations/s) | 68, 88, 92 | 168, 200, 218 |
| T5 (handoffs/s) | 855, 947, 934 | 839, 992, 1,043 |
| T12 (MiB) | 114, 113, 112 | 104, 106, 105 |

T5's gain is within the spread. ZooKeeper had 104, 108, 111 thousand (T2), 44, 48, 48 thousand (T3) and 476, 512, 554 (T5).

The first three-system comparison (993f03e), on a second machine with no priority on its host, gave T2 20.5x, T3 1.9x (6, 104 and
46 thousand against 24) and T5 2.0x. Busy neighbors were the first explanation, but part of it was the aligned renewals, which
were then removed (`client-cost-and-tail.md`). The current etcd build was available only on that machine.

Commits behind the other figures in `docs/performance/performance.md`: the comparisons, the 60 s latency runs and `renewals` at ad91d07;
the protocols at 993f03e; `paths`, `handoff`, `saturation`, `slow-link`, `slow-disk` and the large-holder and leader-kill
expiries at 22225e0; the other scenarios at 4b122db.

## Against 0.7.0

Three alternating runs on one quiet machine, each commit with its own client and generator. The baseline has no `hot-peak`, so the latency is that of `compare --measurements sparse --rate 180000`.

| Measurement | Baseline | 0.7.0 |
|---|---|---|
| Acquire p99 at 180,000 operations/s without bursts (ms) | 23.0, 17.5, 20.4 | 4.9, 5.8, 6.0 |
| The same, p50 (ms) | 6.5, 4.2, 5.1 | 2.4, 2.2, 2.3 |
| The same, server CPU per operation (µs) | 50, 48, 48 | 37, 38, 39 |
| One namespace, pipelined (thousand operations/s) | 1,028, 1,395, 1,287 | 1,651, 1,637, 1,726 |
| Handoffs/s | 841, 1,003, 967 | 1,034, 1,036, 1,063 |
