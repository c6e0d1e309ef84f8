# Checking the delegation rules

## Problem

A missing guard shows only when several rare events coincide, so a passing test says little. Each kind of check was
itself tested by removing guards one at a time.

| Check | With every guard | Removals caught |
|---|---|---|
| spin model | no violation in 14 sets of bounds, the largest 26 million states | 22 of 22 |
| Go scenarios, one per guard | pass | 23 of 23 |
| Go random histories | no violation in 1,500 seeds: 12,605 takeovers, 6,517 transfers | 16 of 23, at the default 40 seeds |

The Go removals were source substitutions through `go test -overlay`, so the code has no switch for them. No check found
a bug in the rules as first written.

## What the random histories miss

At 40 seeds they missed the catch-up rule, the promises at restart, at snapshot installation and for an added group, a
change of terms on a revoked lease, a transfer between revoked leases, and an expiry by attestation alone. The harness
cannot produce the first: its voters catch up as they restart. The others presumably need a fault inside one short
window. Exhaustive search finds the restart promise in 925 states, but needs 408,000 for the snapshot promise. Random
testing is therefore kept for what the model lacks (drift, voter changes, attestation, deletion), not as the main evidence.

## Changes from the design's model

- Reinstatement and acknowledgements by a recovering voter are gone, as they are from the protocol.
- An abort no longer raises the namespace epoch, so a condition on that epoch cannot reject a delayed surrender. The
  guard is now the move ID. Without it, three entries suffice: abort, start, and a transfer on the first move's report.
- The group's deadline outlives a change of lease epoch, as in the code. The model gained a change of terms to check that,
  with the guards `BOTH_TERMS` and `RETIRE_LAPSED`.
- The start of a move is a log entry, and each entry multiplies the states by about four (2.6 million at four entries,
  10.0 million at five). The initial state has a move pending, which keeps the transfer counterexamples at three entries.
- The variant with two renewed leases was dropped. It had been searched only to two entries, too few for a transfer
  followed by a takeover.
