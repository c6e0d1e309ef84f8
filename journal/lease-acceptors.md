# Lease acceptors

## Problem

One voter process spoke for each region. On real processes, restarting `eu-central-voter` on the small side of a 2/3 split
stopped both regions until the heal, because a restarted voter must reach the global leader before it acknowledges. Killing
`sa-east-voter` blocked every `any-peer` takeover, which needs four of five regions.

A majority of a region's machines must act for it. The hard part is memory: an acceptor that has confirmed a revocation must
never acknowledge that epoch again, even after it restarts from an old disk.

## Where an acceptor's memory lives

| Option | Outcome |
|---|---|
| A separate role with no disk. It gossips the directory inside its region, confirms once a majority has it, and catches up from enough running peers | The plan. Reasoned about, not built. With three acceptors a restart needs both others, so restarting two or three processes on the small side of a split stops both regions again |
| The same with its own disk and marker | Reasoned about, not built. It repeats rollback detection and numbered starts, the subtlest code of the Raft layer |
| The regional Raft log, which already stores the adopted directory | Chosen. "A majority has stored it" is a commit, and a catch-up is one ReadIndex. Markers, rejoins and lost logs are handled already |
| The regional leader as the region's only acceptor | Rejected. Each election would be a fresh promise, and delay a takeover by 18 s |

The price: a region whose group has no leader cannot adopt a revocation, so it cannot confirm one. Two groups that lose their
majorities at once are now two lost regions, although their voters run. Each adopted view also lists all groups' terms.

## Things that became simpler

- Replicas skip directories, so they cannot see each transfer. I first planned a transfer counter in each lease. But expiry
  already needed one voter's confirmation, and any voter covers every transfer. Replicas promise only renewals.
- A confirmation needs no catch-up, only the promise that a start implies.

## Wrong guesses

- **The acceptors can simply follow the membership.** A replacement is an addition and a removal, and terms change once per
  duration. Replacing three replicas in a row would leave terms that name only removed nodes, for ever. Now a fourth member does
  not change the terms, and a removal waits if the old set could no longer confirm. Replacing three replicas takes about 40 s.
  A fourth member was [later recorded after all](restored-markers-and-memberships.md).
- **Groups of one region should supply equally many acceptors.** The simulator added a group of one beside a group of three.
  The set became one replica of each and a voter, two of them on one dead machine. Each group now supplies at least three if it has them.
- **A group that was initialized again can confirm for its predecessor.** That let a cluster of one region recover with no attestation.
  But with regions a and b cut off together, a b that is rebuilt on the other side completed the proof against a, which the old b
  still renewed (`rebuilt-peer`). Silence until registration is not enough, since a group without namespaces registers at once.
  So the terms also name the index at which each group started, and a successor confirms nothing under its predecessor's terms.

## The longest duration

It never fell, so after `set-duration 60s` and back, a takeover that followed a move took 74 s. A bound for each lease would
still have left the promise after a restart at 60 s. So the directory's value falls instead, with a proof. Pinned leases were the
obstacle: an old session could get its 60 s TTL for ever. Their validity is now capped at the duration, as under other policies.

A review found two holes in that proof. Removing a group removed its longer terms, although holders that it had transferred kept their
deadlines; now the wait restarts. After a rollback of the voters, a group's reported index counted as the adoption of later entries
with lower indexes; now reports last for one term, and one that is ahead of the log is dropped.

## The model

The first `acceptors.pml` gave every region restarts and lost logs: 4.1 million states for sets of 3, 1 and 1, and no result in
100 s with a change of acceptors. Giving faults only to the sets of three, and no entry to the expiry, left 34,000 states. Two
faulty sets of three have 8.4 million, and a change of acceptors without faults 7.6 million. A change with faults finishes once
promises that can no longer be read are cleared: 8.2 million states with restarts, and 44 million (3.2 GiB, 4 min) with lost logs too,
for sets of 3, 1 and 1. A change with two faulty sets of three was not searched.

When the transfer promise moved to a single voter in `delegation.pml`, the case without `TRANSFER_UNREVOKED` became safe. The
model had lost the voter's confirmation that is sent before the transfer. Only the expected counterexample showed that.

## Results

Five regions with 17 voters and default timing, on loopback with emulated distances, no client load, on a machine that other
jobs kept at a load average of 120 for 32 cores.

| Case | Time |
|---|---|
| The global leader's region is cut off, with one machine down in each other region: cut to the next grant (one run) | 18.9 s |
| One replica is dead and the other two are killed, on a side with two regions: process start to a valid lease (two runs) | 0.93 and 0.76 s |
