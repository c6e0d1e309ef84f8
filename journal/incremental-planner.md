# Planning only what has changed, and waves of crashes

## Problem

With 12,000 elections on 100 instances, the p99 of plain acquires doubled during a redeploy, to 11 to 15 ms, and a handover's p99 reached 34 ms. After a kill of 79
instances, the p99 time without a leader was 103 to 161 ms. Each planning pass read all locks and rebuilt all assignments, on the thread that grants locks.
In a profile of the 200 ms after the kills, passes took 101 ms of that thread.

Unless noted, figures are single runs on 12 reserved cores of a busy machine.

## Redeploys

| Option | Assessment |
|---|---|
| Plan on another thread | Needs a copy of the locks, and the simulator would not be deterministic. Not built. |
| The lock table reports each change of a holder or waiter | A name lookup on the path of every acquire in the namespace. Not built. |
| **Examine the unsettled elections, and those of a member that has changed** | Chosen. A sweep visits the others once a second, so a missing mark costs only time. |

With that change alone, a handover's p99 was 10.4 ms, and that of plain acquires 6.4 ms. The figures above are from a 32-core machine, and the earlier build was not run
on these cores. Beside 578a659, which has no probation and so few passes, plain acquires now have about the same p99.

One series on a busy 32-core host had a timeout of 88 s, which was too short. It lost the first `election-set` run, and cut the final wait of the other two.

The sweep was later divided into slices of 1,024 elections. Its gain was not measured alone.

That run also showed 135 elections that went from a redeployed instance back to an old one. The first instances to pass their probation received every election that had
moved once, and balancing took them away again. Limiting that to an even share lowered the handovers per election from 2.01 to between 1.88 and 1.95.
The most for one election is now usually 4, which is the limit, and was 3 with full passes. The order among equally cheap moves has changed, but the cause was not established.

## Waves of crashes

The first guess was that the planner explained the whole time. But the scenario's loop of 79 signals itself took 52 to 81 ms, because each exit preempted it. It now signals
one process group. The kernel then needs 3.7 ms of CPU to free each process, and reports the exit only afterwards: the last came after 68 to 113 ms on 12 cores, and 27 to 74 ms on 32.
To exclude that, an experiment stopped the agents until all processes had ended, and measured from their resumption.

| Planner | p99 from the signal, ms | With all exits reported at once |
|---|---|---|
| Full passes | 220 | 66 |
| Incremental passes | 189 | |
| A pass right after each exit, which postpones standbys and balancing | 121 | |
| And reads only the marked locks | 114, 122 | 99 |
| Instead, a failover pass over the ended members' elections | 145, 133 | 127, 72, 69, 130 |
| **The same, without reading locks** | 113, 82, 106 on 32 cores | 72, 69, 81, 62 |
| And 150 ms instead of 50 until the next regular pass | | 74, 62 |

The third and fourth rows are the commit "Replace crashed electors at once, and before choosing standbys". Its passes still took 2 to 10 ms for a few exits, began with
a whole sweep, and needed four special cases. A single crash cost up to 31 ms with it, and about 10 ms with the failover pass.

**The gain is only for exits that arrive over time.** For simultaneous ones, the last design is no faster than the one run of the first. Its 62 ms are 11 ms to apply the
closes, 8 ms of planning, 8 ms of commits and polls, and 35 ms until 20 processes have started 480 terms each. They need about 20 µs of CPU for each, much of it in page faults and
new goroutines, and share the cores with the servers. On separate machines the exits and those starts would run in parallel. That was not measured, so the target of 50 ms counts as missed.

The regular pass after such a wave takes 15 to 23 ms, and there may be two.

| Not built | Why |
|---|---|
| More standbys | With four fifths dead, a p99 needs 21 of them for each election. |
| Prefer members that have answered since the first exit | By the traces it would save about 15 ms, but one member that answers early could get thousands of elections. |
| Detect an exit before its memory is freed | A robust futex fires for each thread, and so does not show that the process has stopped. |
