# Policies in a cluster that grows

## Problem

A cluster of one region was grown to two by the runbook, and the new region was frozen. The first region stopped. Its namespaces had the `majority`
policy, and a majority of two sets is both.

## Options

| Option | Outcome |
|---|---|
| Change the namespaces to `any-peer` | The first guess, and no help: with two regions it needs both too. |
| Make `pinned` the default below three regions | The region keeps serving, but a region with several groups loses the takeover between them. |
| Warn in `status` | The region still stops. |
| Let either of two sets renew | Chosen. |

A quorum of both looks as if it buys a takeover with one confirmation. It does not: the survivor cannot renew its own lease either, so nothing serves until
an attestation. A quorum of one needs the same attestation for the lost region's namespaces, and keeps the others. `spec/delegation.pml` already covered R = 1.
An explicit `any-peer` still needs the one peer, as its name says.

The same mistake recurs at five regions: namespaces from the first days keep `majority`, and stop on the small side of a split, which no newer namespace
does. So the directory records that nobody chose the policy, and the planner moves such a namespace to the current default. Format version 2 did not record that,
so its namespaces keep their policy.
