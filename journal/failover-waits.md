# The waits of a failover

## Problem

At the peak, the slowest acquire after a leader's kill took 205 to 262 ms on one machine, and up to 720 ms on separate ones, against a target of 250.

## Method

A temporary patch logged the election's messages, and counted the clients' closes, activations and dials per 10 ms. Those runs had 0.25 to 0.3 of the peak on eight CPUs, beside other work.
Traces of one request in 64 came from [separate machines](where-the-time-goes.md).

## Timeline of a kill, before the changes

| Step, ms after the signal | One machine, 0.3 of the peak | Separate machines, the peak |
|---|---|---|
| Followers see the connections close | 11 to 15 | |
| A successor leads | 15, 26 and 86 | 52, 65 and 95 |
| Displaced clients have activated their standbys | 120 to 140 | The leader has almost no clients |
| The slowest acquires end | 149 to 191. They had **dialed** | 228 to 256. They had been **sent twice** |

## Changes

| Wait | Cause | Change | By itself |
|---|---|---|---|
| Up to 20 ms | A campaign waited for a tick. Ticks also moved two candidates up to 20 ms closer | A flush is scheduled for its exact time | After a freeze, the pre-vote leaves at 239 to 241 ms instead of 243 to 256 |
| 50 ms | The first candidate's log was shorter, and the other waited for its turn | Among three voters, the one that rejects campaigns at once | Unit test only. It was the 86 ms above |
| 40 ms | A pre-vote arrived before the news of the exit, and was ignored | It is answered when that news arrives | Found by reading; unit test only |
| 240 ms | An append behind the report of the exit restored the timeout | The report queues behind waiting appends, and is compared with the sender of the last one | Found by reading; unit test only |
| 20 to 50 ms | A standby was not ready between its periodic `PING` and the answer. On a busy client that is 1% of the time | It stays ready for 1 s, in all four clients | Dials in three kills fell from 25 and 32 to none, in two runs each |
| 72 of 99 µs per activation | The Go client verified the certificate's signature again | The server's cache of verified chains now serves both directions | Not separable from the noise in a scenario |
| 50 to 100 ms | The old leader had committed the request, so its copy got `RETRY`, and the next transmission waited behind the backlog | The copy gets the existing grant | Not measured. The run on separate machines preceded it, and that wait was still the slowest in two of three kills |
| 20 to 30 ms in a planned restart | All standbys closed just after the handover | They close before it, over at most 1 s | See below |

**Among five voters, a rejection starts no campaign.** The first candidate can still win there, and a second one would split the votes, which costs a whole timeout.

**The answer to a copy renews its session.** The first version gave no validity, and so [delivered grants that were about to end](bugs/repeated-acquire-delivered-an-ending-grant.md).
Caching responses would also cover a refused try, at a cost in replicated state for each session.

No timeout was shortened.

## Results

`leader-kill` at the peak on an otherwise idle machine with 32 cores, alternately, with three faults in a run. The second build, 269e4f22, also has other changes of the same hours. The host withheld 147, 29 and 2 s from the first, and 75, 7 and 4 s from the second.

| ms | 343e5d65 | 269e4f22 |
|---|---|---|
| Slowest acquire | 279, 623, 311; 254, 229, 295; 246, 246, 229 | 238, 229, 238; 197, 205, 221; 180, 188, 205 |
| Gap | 67, 210, 77; 54, 70, 78; 103, 74, 49 | 54, 62, 74; 45, 55, 59; 45, 60, 53 |

On separate machines, one run each:

| ms | 343e5d65 | 245beea8, without the answer to a copy |
|---|---|---|
| A successor leads after a kill | 52, 65, 95 | 42, 51, 68 |
| Slowest acquire, as a histogram's bound | 172, 295, 295 | 147, 237, 180 |
| The same after one freeze | | 557 |

At a quarter of the peak, one run each, **the slowest acquire of a freeze and of a planned restart did not improve:**

| Slowest acquire, ms | Before | After |
|---|---|---|
| `leader-kill` | 156, 107, 111 | 74, 78, 86 |
| `follower-kill` | not run | 82, 90, 102 |
| `follower-freeze` | not run | 172, 164, 164 |
| `leader-freeze` | 311, 311, 311 | 328, 311, 311 |
| `planned-restart` | 49, 35, 41 | 78, 35, 39 |

The handover itself delayed acquires by 30 to 40 ms in all six traced restarts before, and by over 26 ms in one of three after.

## What stands in the way

- **A kill on one machine.** Linux frees the process's memory before it closes a socket, and one generator then handles thousands of closes and activations. Its profile is flat: the closes take 12%, and reading the certificate files 8%.
  A second process that shares the address space would let the sockets close first. It needs a raw `clone`, and was not built.
- **A freeze.** On separate machines, the successor led after 257 ms and had applied the oldest requests at 278. Their answers then waited 40 to 80 ms, for followers and connections that were busy with the rest of the backlog.
  The slowest sample waited another 96 ms on its way to a client. Logging the backlog more slowly at first might save the former, and was not tried.
- **A planned restart.** The slowest acquires now fall up to 1.5 s after the server's return. In the 78 ms above, batches took 65 ms while no loop had a long pass. The returning server shares its disk and CPUs with the others there; no run separates the two.
  On separate machines, seconds without a fault have slowest acquires of 70 to 1,100 ms, from client machines whose hosts withhold CPU. So 50 ms cannot be shown there.
- **The handshakes afterwards are unchanged,** at about 0.9 for each lost connection besides the redirects. With three gateways, a kill takes a connection from two thirds of the clients, and each needs another. With CPU to spare, acquires took up to 22 ms
  meanwhile. In a `planned-restart` with a saturated generator, the slowest took 229, 59 and 139 ms, during the handshakes. A lower rate would leave clients without a standby for longer.
