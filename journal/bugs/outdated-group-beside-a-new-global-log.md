# An outdated group beside a new global log

`init` starts a global log at the latest format, so gateways offer every capability at once. The runbook lets a group without voters keep running meanwhile.
On real processes, with a cluster that release 0.6.0 had started:

| Replicas at 0.6.0 | Before | Now |
|---|---|---|
| 3 of 3 | The group served, and ignored a minimum hold: a second session got the lock at once | It does not serve, and `status` names the nodes to upgrade |
| 1 or 2 of 3, under an upgraded leader | They exited at the upgrade entry, and the recovery of all regions waited for them | They keep running, and the recovery ends |

In each case the group served within about a second of the restart of its last replica.

| Option | Outcome |
|---|---|
| Reject the recovery report of an outdated group | Not built. One group would stop all regions, and a group that is added later sends no such report |
| Start a new log at the previous format | Not built. `init` cannot know the other nodes' releases, and every new cluster would begin with an upgrade |
| **Reject its registration** | Chosen. Every log or history that is new to the directory registers before it serves |

An unregistered group's leader awaits the version report of each member that answers. Awaiting all members would let one dead machine keep the group from ever serving.

Tests: `TestNewGlobalLogWaitsForTheUpgradeOfARunningGroup`, `TestLatestFormatRegistersNoOutdatedGroup` and `TestNewGlobalLogStopsNoMemberOfThePreviousRelease`.
