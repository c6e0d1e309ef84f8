# The dev cluster and its WAN emulator

## Problem

Tests of takeover and slow links mean little unless the servers are the real binary and a cut looks like a fiber cut:
silence. A proxy that resets connections tells both ends about the fault at once, which hides every timeout bug. The
cluster also has to run without privileges, and must not leak its 22 processes.

## Emulating the WAN

Reasoned about, not measured:

| Option | Verdict |
|---|---|
| `tc netem` in network namespaces | Real TCP behavior, but needs privileges or user namespaces, and Linux. |
| A delay hook in the transport | Puts test code in the server's path. |
| One proxy port per node, with the source site read from the stream | Fewer ports, but the source's identity is inside TLS. |
| One proxy port per (source site, remote node), and one configuration file per site | Chosen. 110 proxy ports; the server knows nothing about it. |

A proxy cannot drop bytes, so loss is a stall of the whole stream for a retransmission timeout. That is pessimistic for
busy connections, where fast retransmit costs one round trip, and optimistic about throughput, because there is no
congestion window. A cut also holds back the close: otherwise a node that dies behind a cut would be detected through it.

Measured with `go test -bench . ./internal/wanproxy` on a shared 32-core AMD EPYC, one connection, the two versions
alternately, three runs each. CPU time includes the benchmark's sender and receiver.

| One-way delay | Copy every read: MB/s | CPU ms/MiB | Pool large reads (kept): MB/s | CPU ms/MiB |
|---|---|---|---|---|
| 0 | 676-903 | 3.2-3.7 | 2,161-2,316 | 1.3-1.5 |
| 40 ms | 385-393 | 2.4-2.6 | 386-388 | 1.6-2.0 |
| 125 ms | 122-129 | 2.4-3.2 | 126-129 | 1.5-2.1 |

The first version assumed that one allocation per read would be negligible beside the system calls. It was more than half
of the CPU time with no delay. With a delay, both versions are near the limit of the 16 MiB buffer (419 and 134 MB/s).
Small reads are still copied, because a heartbeat would otherwise hold a 64 KiB buffer for the whole delay. A nominal
80 ms round trip measured 81.0 to 81.4 ms.

## Process lifetime

- Linux's parent-death signal ends even a stopped process, but it fires when the parent *thread* exits. Each child is
  therefore started from a locked thread that then waits for it. The same thread carries the CPU affinity, so a server is
  pinned before its runtime counts the CPUs.
- Every child inherits the directory's `flock`, so a restart just after a SIGKILL waits until the old nodes are gone.
- `go run` does not forward SIGTERM. Stopping whenever the parent exits would break `meridian dev &` in a script, so only
  a parent named `go` is watched.

## Initialization

"Initialize every empty disk at start" would turn a wiped node into a founding member that has forgotten its votes. One
flag in `cluster.json`, saved after the last `init` and before the first server, separates the two cases: before it
everything may be formatted again, and after it nothing is.

## Ports

A port from `listen(:0)` is in the ephemeral range, where an outgoing connection can take it while its node is down.
Clusters instead reserve blocks of 64 ports below 32768 by listening on each block's first port, which is exclusive
across processes and needs no cleanup.
