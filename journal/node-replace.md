# One command that replaces a machine

Replacing a replica that is also a voter took two edits of the file, two reloads of every node, and four `member` commands, in an order that only the runbook gave.

## State

| Option | Result |
|---|---|
| A record of the replacement in the global log, driven by its leader | Rejected. It needs a format change, and the leader can neither install a file nor start a process |
| A progress file beside the command | Rejected. It can disagree with the cluster, and a second operator lacks it |
| No state: plan each step from the cluster and the file | Chosen. An interruption and a repetition are then no special cases, and a test can enumerate every state |

The price is one ambiguity. With both nodes voting in a group of odd size, the group either had an even size and was interrupted, or the "new" node is an old member, named by mistake.
The command rejects that state, because the second case would shrink a group of 3 to 2.

## The two reloads remain

Recovery counts the replicas in each node's file, and a node rejects the peers that its file omits. So both nodes must be listed while both are members, and the old one must be deleted afterwards.
Servers that distribute their own configuration would remove both reloads, but a restored disk would then bring back an obsolete list, which the file exists to override.
The command edits the file, checks that every node has loaded it, and can run a hook.

## The order for a dead node

The runbook added first in every case. With 3 members of which one is dead, that gives 4 members and a quorum of 3: the failure of the new machine, the least proven one, then stops the group,
and without a majority it cannot be removed again. Removing first gives 2 of 2, which the same failures stop as before.

Removing first would be wrong for a node that only seems dead. A gateway's view is not enough, since the cut may be the gateway's, so a leader now reports `unresponsive_voters`, and both must agree.
A leader of 0.6.0 reports none, which selects the old order.

## What it does not achieve

Raft changes one voter at a time here. While a running voter and its replacement both vote, their region has one more vote in the global group. With three voters in three regions, the loss of that region
then stops the global group. Only joint consensus would avoid that, which changes the log's format.
