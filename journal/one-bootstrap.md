# One way to start a cluster

## Problem

On a cluster from `meridian init`, every move aborted: a replica stamped its replies to the source with log ID 0. No test failed, because `dev`, the tests, the benchmarks and the
simulator all started from a state with owners already assigned, log ID 0 and tokens near 2^40. Only the restore tests ran the real bootstrap, and none moved a namespace afterwards.
The aborts had no cause in any message, and `status` stayed healthy.

## Options for skipping only the wait

| Option | Outcome |
|---|---|
| A configuration key | Rejected: it would be copied into production, and would then also skip the wait of a restore. |
| A variable of the server process | Rejected: it stays set across restarts, and so across rollbacks. |
| A flag in the state that `init` writes for a cluster called `dev` | Chosen. It ends with the first round, with any unproven election, and with a report of an earlier log. |

The one-node test server starts in 0.75 s instead of 0.44 s. 200 random seeds took 22 s on three cores before, 28 s with the bootstrap, and 39 s with production settings
and encoded messages as well.

## What the change showed

- A new cluster's token ranges start at 2^33 and double for ten hours, each time with a global log entry. One script mistook such an entry for its revocation. Scripts now advance the wall
  time by a day after the bootstrap, and so do half of the random seeds.
- A new cluster needs plausible wall clocks on a majority of its voters, which simulated ones never had to have.
- With 15 s sessions and 30% drift, a dead session outlives the 30 s liveness bound legitimately. The bound now grows with the duration; it is unchanged for the durations of up to 3 s.

## The rehearsal

The rehearsal keeps the full wait, twice. It installs the previous release, which cannot move a namespace after a real `init`, so the upgrade has to come before the drain and
the failback. Takeover and failback come after the restore, so that they run on a log that this release's `init` created, without a second cluster of 27 servers.
Its first run took 303 s on three cores, of which 150 s were the two waits.
On two cores, the 27 servers and the load saturated the machine: 40 of the 50 long-held locks were lost, 36 of them before the first restart.
A machine with fewer than four CPUs therefore rehearses three regions, with the same checks.
