# Listings and takeovers on the status page

The page showed a lock only to someone who knew its name. After a takeover it showed a healthy namespace in another region, with no word of what had happened.

## Where a takeover is recorded

| Option | Result |
|---|---|
| Each gateway compares successive directories | Rejected. The gateways of the lost region, which its operators open first, have restarted or were cut off, so they know no takeover or the wrong time |
| Each voter keeps records in memory | Rejected. The names of 20,000 namespaces would need their own paging and their own filter by rights, and a restart after a snapshot loses them |
| Derive it from `group != home_group` | Rejected. It has no time, looks like a drain, and ends with the failback a minute later, before anyone has looked |
| `Namespace.last_takeover` in the directory | Chosen. Deltas, pages and rights already apply. It costs about 30 bytes for a namespace that was taken over, and a rule of global format 5 |

The time is the wall clock that each command already carries. The number of lost locks is not shown, because only the lost group knew it. The time of the return
comes from the global leader's own hold-down timer, so the page cannot disagree with the planner.

## Slow links

A fixed threshold cannot tell a healthy 330 ms route from a 70 ms route that has slowed to 300 ms. So a gateway compares the median of its last 8 leader queries with the
lowest such median of one to two hours. A lasting change therefore stops being marked, unless it exceeds 500 ms. It is not a warning, because a busy machine would then make `healthy` false.

## Listings

A table has no index of names, and one would cost every acquire. A search therefore scans 16,384 slots per request. With 2 million locks, on three CPUs for three regions:

| Page | Gateway in the owner's region | 90 ms away |
|---|---|---|
| Cluster, 20,000 namespaces | 296, 312, 303 ms | not measured |
| Cluster with a held lock | 285, 288, 317 ms | 510, 522, 539 ms |
| Cluster with an unused lock name | 271, 287, 273 ms | 2.1 s, the limit of the search for a prefix |
| First page of locks | 125, 123, 125 ms | 212, 208, 211 ms |
| Search for one lock | 134, 122, 122 ms, complete | 1.03 s for about 11 of 123 requests |
| With a region cut off | 2.1 s for the cluster, 2.0 s for a namespace | not measured |

The 122 ms are the round trip to the farthest node's status, so the whole scan is faster than that. A namespace's page asks each node for that namespace alone.

The remote search is the worst case: the requests are sequential, because a page token is opaque. Constructing tokens in the page would parallelize them, but tie it to the
table's layout. The page links to a gateway of the owner's region instead.

## What the screenshots showed

- A `fast` namespace promised a "takeover after 25 s" below a risk that said no group could take it. `owner_loss` now has the blocker.
- "Returns with all locks" directly below "Lost: every lock" read as if the lost locks came back.
