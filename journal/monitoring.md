# Monitoring that reports outages

## Problem

Using the product as an operator showed that its monitoring failed exactly when the cluster did.

- With a whole group down, only warnings fired. `max(meridian_is_leader) == 0` matches nothing once the series are stale.
- During a global recovery nothing served, every node was ready, and no namespace had a series.
- The page stopped refreshing while any text was selected, so it showed "Healthy" through a partition.
- A lost region and one dead node both read "1 warning". Nothing said whether it was safe to restart another node.

The earlier tests only checked that the metric names in the rules existed. No test had run Prometheus or a browser.

## Alerts on absent series

| Option | Result |
|---|---|
| `absent()` for each group | The rules would have to list each cluster's groups. |
| Compare with the series of an hour ago | The alert ends after an hour of outage, and fires for a group that was removed on purpose. |
| Every node lists the directory | Correct, but 27 nodes and 4,096 namespaces make 110,000 series. |
| **Gateways and voters list the groups; the global leader lists the namespaces** | Chosen. The rules are "expected, unless present". A missing global leader has its own critical alert, and so has a cluster with no node left. |

The first metric for client certificates used every certificate that a node had seen. A gateway that a client had left would then have
reported the old certificate until it expired, so the metric counts open connections.

## What the next failure would stop

Rules such as "one of three replicas is down" miss the cases that matter here, which cross regions: with one region lost, the loss of any
other blocks both takeovers. So the report instead removes each node and each region in turn, and evaluates the servers' own quorum
functions on what is left. The same model gives the blocker of a takeover. Namespaces are first reduced to classes, so the cost does not grow with their number.

The model knows only who answered one gateway. It does not see a cut between two other regions that has no relay (see [status-misses-cut.md](bugs/status-misses-cut.md)), and it treats a reboot as a failure.

The countdown could not come from the global leader: its voter is usually no acceptor, and acceptors report only whether a promise has lapsed. Replicas
now list their promises in their status. A silent node makes a report take 2 s, which is subtracted. On the dev cluster, reports 2 s apart read
11, 9, 7, 5, 3 and 1 s, then "in progress", and then showed the new owner.

A replica stores only the hash of an identity. Listing all names in each gateway's status would be large with one identity per instance, so
the report asks the gateways for one ID, and only when a warning needs it.

## The page

Replacing the report ends the selection and resets scrolling, which is why refreshes were skipped during a selection. The page now
patches only the nodes that changed. The notice of a stale report depends on the report's age and not only on a failed request, because
a frozen gateway fails no request for 10 s.

Lock names may end in a space, so the lookup cannot simply trim them. It trims unless a lock with the exact name is in use.

On the dev cluster, a plaintext listener on the nodes would have exposed the whole API to every local user. `dev` instead forwards
two GET routes, with its own certificate.
