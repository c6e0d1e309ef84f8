# A node counts the voters of its own file before it follows a log

**Problem.** A voter with an outdated file, or an old disk, can be the majority of a log of its own, and so answer a linearizable read.
[The first fix](bugs/sole-voter-returns-after-a-restore.md) let such a log count after 15 s without another answer, or after 1 s at a restarted gateway.
In an outage of the true global group, the scenarios `second-log-in-outage` and `second-branch-in-outage` then got `NOT_FOUND` for an existing namespace.
The second scenario is new: a disk from before the voters grew has the true log's ID, so a rule about log IDs misses it.

| Option | Result |
|---|---|
| Follow another log only while it runs a recovery that awaits every group | Not enough alone. A rebooted or newly initialized sole voter always runs such a recovery. It is kept for a log that is not recovering, whose voters are most of an outdated file's |
| Never follow a log that lists a minority of the configured voters | Tried before. Voters that return to an image from before their growth then never recover |
| Trust a log whose leader has the same file | Rejected without a run: `status` advises a reload on the outdated voter, which would make its log count |
| **A majority of the node's configured voters must answer with one branch, or abstain** | Chosen. Two logs cannot both have that majority, and no timeout is left |

Each voter already answered each query after its own read, so voters of 0.6.0 count during an upgrade. Only the abstention is new. A voter that is a
member of no log sends it, which covers the image from before the growth (`rollback-to-sole-voter`) and voters that are started but not added yet.
It has its own field, because 0.6.0 would take an answer without a position for a confirmation.

An answer counts only for queries up to its own. An old abstention thus confirms nothing after that voter has joined the true log.

**Costs.**

- After a restore with fewer than half of the earlier voters, a node that kept running follows the new log only after a reload (`restore-with-fewer-voters`).
  Before it, its messages are exactly those of a mistaken `init` on one voter while the others are down.
- A gateway says `UNAVAILABLE` instead of `NOT_FOUND` while half of the voters in its file do not answer, also if they have not been added yet.
  Its `NOT_FOUND` waits for the median voter instead of the nearest. Replicas keep confirming their group's own log by one read, so a regional recovery does not wait.
- A node that has the outdated file itself cannot know better, and follows that voter. `status` warns `configuration_differs`.
- A replica that is falsely attested as stopped, and keeps serving under the earlier log, no longer restarts a later log that has finished its recovery.
