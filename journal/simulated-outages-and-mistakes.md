# Checking availability during faults, and safety under operator mistakes

## The problem

At 2c1a8f9 the simulator passed 100,000 seeds, while real processes showed two holders after a restore, and healthy regions that
stopped in a split. It could find neither: its operator was always right, and it asked for liveness only after every fault had ended.

## The oracle

| Option | Outcome |
|---|---|
| Apply an oracle to the existing random scenario | Not built. Its leases last 1 to 3 s and its faults overlap every 125 ms to 1 s, so an obligation would rarely last for one timeout. The promises also state their bounds for the default timing. |
| Ask the actors whether they have a leader and a lease | Not built. A group that wrongly refuses to elect would excuse itself. |
| Derive obligations from the faults alone, in a scenario of long faults at the default timing | Kept. |

The faults in force are not enough. After a lapse a revocation may be committed, and a later split can then block it for good, although
the same split harms no lease that has never lapsed. So the oracle has one bit of history for each namespace: whether its lease is certain.
The rule that sets the bit again is the takeover deadline itself, so a takeover needs no second mechanism.

| Code | Result |
|---|---|
| One voter speaks for a region | 19 of 60 seeds failed the oracle; 9 more ended in a bug of the oracle |
| Acceptors in the replicas, no disk markers | 35 of 250 failed, each after a restarted majority |
| With markers | 5 of 400 failed |

The last five were a new fault. A region that restarted with no voter in reach served its own namespaces from its adopted view, but
never got a directory, so it could not route to a healthy neighbor. A node without a directory now also asks other regions' replicas.

## Operator mistakes

After an `init` or a rollback, a group has several logs that reuse terms and indexes, so the comparison of members means nothing.
Tracking each disk's lineage was considered and dropped, because an emptied member may join either log. These runs rely on what clients
see. That is sharp only if a holder has the longest TTL when the mistake happens, so each region has one.

Before the global log had an ID, each of the 11 directed scenarios failed in 4 to 10 of 10 seeds, and `random-mistakes` in 56 of 100.
Afterwards they found two more faults:

- A placeholder still marked every unproven regional history as handled on each tick. The detection and the reaction each passed
  their own tests, but a rolled back group granted at once: 16 of 16 seeds of `group-rollback` failed.
- Terms start again at 1 after `init`, so a delayed message of the old log reached the new one. In 6 of 400 seeds it stopped a node, once
  by a panic in the Raft library. Such messages are now dropped.

## Overload

A step costs time in proportion to its bytes, and `Now` advances inside the step, so time slices work as they do on a real processor.
A processor 100 times slower would have made runs cheaper, but windows are sized in bytes for real speeds, so the result would have
said nothing about them.

Two wrong guesses hid the controller's effect at first. The ordinary clients had identity 0, which stands for the gateway itself, so the
group never counted as shared. And the baseline included the first cycle, up to 400 ms of finding the leader, which loosened the bound.
With both corrected, a local neighbor's slowest cycle under a flood was 10 to 90 ms in 48 seeds.

On a 100 Mbit/s link between regions, a remote flood still raised a remote neighbor's 90 ms cycle to between 320 ms and 2.1 s, with no
failed call: the shared window assumed a link faster than its own pacing rate. With a window that follows the link, it was at most 210 ms.

## Clock offsets in histories

The checker took its tolerance from the operator. Probes between every pair of workloads would give each pair its own bound, but
Porcupine needs one time axis. So all workloads probe one reference, each file is shifted by one constant, which keeps its durations
exact, and the tolerance is the sum of the two largest remaining errors.
