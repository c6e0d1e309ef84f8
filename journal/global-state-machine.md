# The global state machine

## Problem

Every voter must compute the same directory, and publishes it to other goroutines without a lock. A command is decided
on the leader's applied state but takes effect up to a WAN round trip later, after other commands. Gateways send an admin
call again every 900 ms, to a different voter.

## Copying

- **Copy only the messages that a command changes.** Reasoned about, not built. Every command would need its own copy
  discipline, and one missed copy changes a directory that a gateway is reading.
- **Clone the whole state for each command.** Chosen. A rejection discards the clone, so a command is atomic wherever it
  fails. At the limit of 4,096 namespaces a command costs 1.25 to 1.47 ms and 690 KB (`BenchmarkApplyAtNamespaceLimit`,
  three runs, shared AMD EPYC). No lock operation is on this path. [Sharing unchanged entries](many-namespaces.md) has since replaced it.

## Repeated admin calls

- **Treat a matching state as success.** Enough for a move or a deletion that is pending, and kept for those. For a
  creation it hides a real name collision, and a delayed copy re-creates a namespace that was deleted since.
- **Replicate the IDs of the last 4,096 successful calls.** Chosen. The log entry holds the whole call, so the leader
  answers at apply time and tracks nothing. A rejected call is not recorded: a delayed copy of it is evaluated again.

## Changes of terms

The first idea was to refuse a change while another is in transition. That cannot work for voters, because the Raft
membership has already changed when the directory hears of it. Instead the terms are a function of the directory, and after
each command every lease that is behind takes one step if it is unrevoked and has no previous terms. A revoked lease takes
the latest terms at its expiry. Raising its epoch earlier would be a reinstatement.

A removed voter gets no more of the log. It may acknowledge the old epoch forever and never confirms. With five regions
and R=2, two quick removals leave three of the four confirmations that the previous terms need. So a removed voter stays
attestable while any terms name it, and a removal that would make a used lease unprovable is refused.

## Gaps in the design, found by reasoning while writing the rules

Each has a test. None was seen in a run.

1. **An attestation does not cover a later transfer.** With two regions and R=2, one attested voter is a whole proof.
   The promise that a transfer implies exists only at running voters. Expiry now also needs one real confirmation, from
   any voter. The same rule covers a transfer to a pinned lease, for which voters keep a promise too.
2. **A restore could overlap the old holders.** A cluster can be stopped, restored and started in less than a session
   TTL. Higher tokens protect fenced resources, but two clients would hold one lock. Restored namespaces now have no owner
   for one stretched duration (18.3 s by default) after the global leader is elected.
3. **A group that is removed and added again** can still have a deadline from its old lease. Adding a group promises its
   leases. This does not cover a quorum of lagging or removed voters that keep acknowledging the old lease under other
   terms, while the group skips every directory between its removal and its return. Closing that needs the group to drop
   its deadline, or the directory to keep the terms of removed groups.

## Deleted names

One floor epoch for all deleted names would let one much-moved namespace use up the 17-bit assignment count of every
future name. The directory keeps 256 tombstones and folds those with the lowest epochs into the floor.

## Takeover time

A voter reports at the tick at which its promise expires, not at the next 250 ms report. With seven real voters on a
simulated clock, 240 ms round trips and default timing, another region had the new directory 19.3 s after the cut, or
19.2 s when the lost region had the global leader: the election overlaps the wait. The stretched duration is 18.3 s and
the target 21.3 s. Periodic reports alone were not measured.
