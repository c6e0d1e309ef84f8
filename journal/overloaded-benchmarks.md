# Why overloaded benchmarks lost grants

Two runs had lost grants for no known cause: [`election-set`](election-sets.md#on-an-overloaded-machine) lost 11,635 at 17 to 36 runnable threads per core, and
a [setup of `renewals`](scenarios.md) lost 4% of its sessions at 6. We repeated both on 4 cores beside busy loops. Temporary builds printed, on one clock, each renewal,
loss, expiry, leader change, pause of a process above 400 ms, and pass of an actor above 400 ms.

**No server expired a session before its client's deadline.** The first loss came from the product's own work, and is fixed. The second was not reproduced in its original form.

## `election-set`

At an eighth of the scale, 140 busy loops lost nothing: the kernel prefers threads that sleep, so a server suffers only if it needs more than its share.
The other runs have the full scale. The scenario starts with one instance that leads all 12,000 elections, so the loss is that of one session.

| Build | Busy loops | Lost grants | Longest pause of a process, s | Slowest renewal, s | First expiry after the client's deadline, s |
|---|---|---|---|---|---|
| 0.6.0 | 140 | 12,000 | 0.5 | 11.4 | 13.7 |
| Before the fixes | 140 | 12,001 | 0.5 | 6.0 | 11.9 |
| Before the fixes | 68 | 12,000 | below 0.4 | 10.3 | none until the end |
| With the first fix | 140, 140, 68 | 12,000 each | 0.6, 0.8, 0.5 | 9.7, 8.4, 7.2 | 18.2, 16.7, 18.0 |
| With both | 68, 68 | 0, 0 | below 0.4 | 1.8, 1.7 | |

No process paused for nearly a TTL, so these were bugs:

1. [A slow leader discarded its confirmations](bugs/starved-read-rounds.md), and so renewed neither sessions nor its lease.
2. [Every member sent its list to each new leader](bugs/election-list-uploads.md).

Once a leader proposed an expiry from a renewal older than the client's last. It had been deposed during a pass of 18 s, and could not commit.
One pass took 35 s while its process never paused for more than 0.6 s. We infer that Go had preempted the actor, which then waited behind the goroutines of handshakes and copies.

### What remains

With both fixes, the set keeps its leaders but is not even after 60 s, and the group had 45 and 52 leaders in that time. A new leader's first pass took 0.6 to 1.1 s
beside 140 loops. That exceeds the election timeout, and its successor plans from the start again. Both fixes together were not run beside 140 loops. For the work on overload:

- An election timeout of 1.92 s left 4 leaders instead of 44, in one run each with a variant of the second fix. The set was not even either. A timeout that grows after short terms was not built.
- The planner's cooldown counts work at a nominal speed, not elapsed time, and one pass reads every pending lock.
- A leader hands over for slowness although all its peers are as slow.
- A client replaces its connection when a PING takes 150 ms, and discards its unanswered renewals then.

## `renewals`

These runs have a quarter of the scale, and 22 busy loops. No process of a server paused for 400 ms.

| Build | Lost sessions of 50,000 | Evidence |
|---|---|---|
| 0.6.0, with a trace of every renewal | 27,050, in a setup that did not finish | No leader changed, every answer was `OK`, and the leases stayed above 13.8 s. In the generator, two consecutive statements of one client ran 4.3 s apart. All 26,993 expiries that we matched followed their clients' deadlines by at least 2.2 s |
| 0.6.0, with no trace in the generator | 0 | |
| With both fixes, and no trace in the generator | 10, in the setup | Their clients reported a passed deadline, and no expiry. The leader expired each 12.2 s after its last renewal. No leader changed, and no pass took 400 ms |

The first row is a client without CPU, which loses its locks as specified. The trace itself caused most of that. The last row is probably the same, since one
process runs 2,000 clients and their handshakes, but we have no timestamps from those clients. The original run had a leader change every few seconds, and none of these did.
It may have met the first bug; that is not shown.

A later trace settled that. Each client kept its last events in memory, and each process timed how long a runnable goroutine waited.

| CPUs; busy loops | Clients that lost a session | Evidence |
|---|---|---|
| 5; 28, and 5; 60 | 0 | |
| 3; 17 to 40, four runs | 10,723 | Every renewal that was answered got `OK`. For 88% of them, a queued renewal or a timer waited over 0.5 s within the generator, and 2.7 s at the median. Only 42 had changed their connection |
| 3; 17 | 5,724 | A runnable goroutine of a generator waited over 400 ms 163 times, and for up to 14 s. None of a server ever did |

So the generator's process, with 2,000 clients, left some of them without CPU for most of a TTL. They lost their locks as specified. We could not make it lose as few as ten again.

The benchmark now counts lost grants by the cause that their clients report.
