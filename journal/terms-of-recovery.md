# One meaning each for "fence" and "history"

"Fence" named both a resource's check of tokens and a quorum in recovery. "History" named both a namespace's record of grants and a regional log between two recoveries.
Users meet the first meanings, so the second ones were renamed.

| Was | Is | Rejected |
|---|---|---|
| Fenced node, fencing quorum, fencing round | Barred node, barrier quorum, barrier round | "Detached" is used for sockets, "retired" for lease terms, "sealed" for datagrams and segments, and "withdrawn" for offers |
| A log's history | Era | "Generation" is a configuration key, "incarnation" a member's number, and "lineage" the hash of an initialization |
| Unproven history | Unproven log | |

Three names stay, because they are stored or public: `history_id` with the identifiers that follow it, `NodeStatus.unfenced_nodes`, and the state `probation` of an election set's instance.
