# Bugs that the simulator found

The server code had never run when the simulator was written, and I expected it to fail at once. The first 6,000 seeds had
17 violations: 16 of liveness and one early loss of a grant. No random seed has yet shown two holders, a token out of order, a
stale read or diverging replicas. Seeds change meaning with each commit, so each regression test is a script or a unit test.

## 1. A new leader never resent a lost snapshot (7 of those 17)

A leader's first commit needed a follower that needed a snapshot, and the snapshot was lost. The transfer timeout ran only
once `isLeader` was set, which waits for that first commit. The follower answered heartbeats, so the leader never stepped
down: the group was down for good. The timeout, and log retention for lagging members, now follow the Raft state.
Scenario `lost-snapshot`.

## 2. A vote floor from a destroyed member (4 of 17)

A restarted member took its floor from the leader's uncommitted tail, and the leader was then destroyed. The floor drops only
after a round in which every member answers, so never. The member showed as `follower`, and `AttestDiskCurrent` ignored it
because it was active. A member behind its floor now shows as `recovering` with the nodes that it awaits, and an attestation
clears the floor. Scenario `floor-of-destroyed-member`.

## 3. A vote floor from a learner (3 of 17)

A leader sends entries before its own sync. If it lost power then, a learner could have the longest log. Restarted voters
adopted that position as their floor, and the only node that reached it could not campaign. Plain restarts were enough.

A member without a vote now reports only its applied position. That alone is unsafe (reasoned, not observed): a learner
whose promotion is committed can help to commit the next entry before it knows of the promotion. So a leader also accepts no
proposal while a membership change is pending, and any later entry carries the commit index of the change. That delays
writes by one commit per change. Letting a member pull the longer log would also work, but needs a second replication path
with snapshots; I did not build it. Scenario `floor-of-learner`.

## 4. A delayed answer from an old incarnation ended a live attachment (1 of 17)

An unconfirmed attachment's first request reached the old owner, and its second the new owner after a takeover. The old
owner's answer came last, and the client gave up its valid grant because the incarnation differed. Incarnations rise, so a
lower one now means that the answer is stale. `SESSION_EXPIRED` for a request that named no incarnation, and events, had the
same flaw. `TestDelayedAnswersFromAnEarlierIncarnationEndNoGrant`.

## 5. A refused CANCEL left an orphan lock (1 of the next 20,000 seeds)

A `CANCEL` overtook its `ACQUIRE` and was refused, because the session's TTL exceeded a delegation duration that had just
been lowered. The duration was raised again, the `ACQUIRE` attached the session and took the lock, and the client renewed it
without knowing. Any refusal ended a `RELEASE` or `CANCEL`, so `NOT_FOUND` from a gateway with a stale directory would have
done the same. A refused cleanup is now parked and sent again after the next successful renewal. Retrying on a timer would
have logged ten commands a second for the whole of an invalid TTL. `cleanup_test.go`.

## 6. Repeated elections postponed a deletion forever (1 of those 20,000)

Each new leader started the wait for holders again. A replica now keeps the time at which it first saw the freeze across its
terms. Scenario `deletion-under-elections`.

## 7. Data loss during a rejoin (2 of 17)

This stayed open for a long time, as the next two paragraphs describe. [rejoin-without-new-id.md](rejoin-without-new-id.md)
has the fix, and a lost write that the work on it uncovered.

A node that restarts while a member is unreachable gives up its member ID, and has no vote until it is promoted. In both
runs, a group of five lost two other nodes' data in that interval, and had no quorum although three disks were intact.
No wrong answer results, but no attestation helps. Keeping the old ID until a joint-consensus swap would close the interval;
it needs one node to run two IDs. The simulator still injected this, recognized the state from the disks, and then checked only
safety. After the fixes above, 30,000 new seeds had no violation, and 7 of them ended in this state.

The runbook offered its way out only for "a majority of disks lost", which this state is not, and no test started from it. It
then counted a member without a vote as lost, and a scenario built the state and followed the runbook. That scenario is now
`lost-majority`, and erases three disks of five.

## Faults of the simulator itself

Two seeds failed because the final probe gave up on a namespace whose deletion was still in flight, and one because every
gateway had been destroyed, so the operator could do nothing. The probe now retries, and one gateway of a live region is spared.

## 100,000 seeds (commit 6564519)

Seeds 0 to 99,999 took 8.5 minutes on 22 cores, with 1.2 million elections, 181,000 damaged disks and 106,000 moves. No run
violated safety. 42 skipped the liveness check (a quorum lost during a rejoin), and **three failed it**. All 52 guard removals
had their expected outcome.

| Seed | State of the leaderless group |
|---|---|
| 19466 | Five replicas. A rejoined node's promotion committed, but only a member that was then destroyed had applied it. Another has an old disk. The survivors still count four voters, of which two are usable |
| 44494 | Five replicas. One is a caught-up learner, with a membership change unapplied in every surviving log. Two of the four voters lost their disks |
| 53246 | Three replicas. An intact node took a new ID and was paused. The leader removed that learner as abandoned, and then lost its own disk |

They are the known kind: a node that has given up its ID has no vote until its promotion is applied, and others lose their data
in that window. The exemption missed them because it read the newest membership that any node applied and required an intact
learner in it. It was not widened, since that would hide the defect, so these seeds kept failing.

They are now the scenarios `rejoin-known-only-to-leader`, `data-loss-during-rejoin` and `paused-rejoin`, and the exemption is gone.

## Long batches (commit 1932f09)

| Scenario and seed | Cause | Change |
|---|---|---|
| `random` 50551, 242498 | A follower without an entry of its leader's timeline ignored a snapshot at its own commit index. The leader needed that follower for its first commit, so it never had a later snapshot. | The follower acknowledges that snapshot if its own entry is equal, and installs it if the snapshot or an append proves a conflict. |
| `random-outages` 250373 | Voters restarted without a quorum and published directory 27, one entry behind. A restarted gateway received it, stopped asking remote replicas, and routed to the previous owner. | A gateway also polls each group's leader, every 500 ms. One more broadcast at its start would not repair a lost message. |
| `random-outages` 70341 | The oracle expected a grant although no surviving region had a gateway. The takeover was on time. | In that case it checks the owner's table, by the same deadline. |
| `random-mistakes` 90143 | The voters were rolled back twice to one image, and then one voter to an image from between. It stopped and asked the operator to remove its store. | It moves the store aside and rejoins. A leader's reply alone is not enough, since a paused leader that missed a rollback would then empty a majority. |

## Long batches (commit ee2a82a)

None of these four runs violates safety. One was fixed at once, and three later.

### Fixed: a gateway ignored a leader whose term had decreased (`random-mistakes` 470206)

A disk rollback lowered the term of a one-replica group from 2336935684 to 2193953389. A gateway accepted a lower term only
from an unreachable group, but the replies to its renewals kept the group reachable. It therefore kept the old link epoch,
and the leader dropped all its writes. The gateway now accepts any term from its current leader, in reply to a query that it
sent after it learned the link epoch. `TestLowerTermOfTheLeaderIsAcceptedOnlyInReplyToALaterQuery` covers this.

### Fixed later: each group has a majority, but the region's acceptor set does not (`random` 73893)

Region `a` had a group of five, and an operator added a group of three. `selectAcceptors` takes equally many replicas from
each group, so the set became `a0` to `a2` and `spare0` to `spare2`. Nodes `a0`, `a1` and `spare1` had been destroyed. `a0` was
also the region's only voter, so no voter broke the tie. Three of six acceptors are no majority, and the running `a3` and `a4`
are not acceptors. With two regions, an any-peer lease needs both, so neither namespace got an owner again.

A fix must choose other acceptors. That changes a rule of the global state machine, or the member lists that it reads, and
needs its own safety review. Replacing the destroyed members should restore service, but that was not tested.

Listing all eight replicas would have fixed this seed, but the region would then stop with its larger group. So acceptors got weights: 3 for each of
five replicas, 5 for each of three, and 1 for the voter. A set simply repeats each acceptor, so the arithmetic of quorums and its safety argument
are unchanged. Groups of equal size get no weights. `TestRegionAcknowledgesWithAMajorityOfEachGroupOrWithoutOneGroup`.

### Fixed later: a revocation commits one election late (`random-outages` 290326, 340363)

The global leader is paused for a whole outage, in which a lease lapses. It resumes as the outage ends, appends the revocation,
and stops leading before the entry commits. The owner renews its lease and serves during the election. The next leader then
commits the revocation, and the takeover must wait for those new promises to expire.

| Seed | Outage ends | Leader steps down | Revocation commits | Oracle's deadline |
|---|---|---|---|---|
| 290326 | 116.78 s | 117.04 s | 119.94 s | 140.18 s |
| 340363 | 30.80 s | 30.96 s | 34.40 s | 53.99 s |

The election uses up the margin of 3 s. In both runs the expiry entry is proposed but not committed at the deadline. The oracle
is right: a namespace with a healthy owner stops for about 20 s, and misses the documented bound.

One untested option is that a leader plans no revocation after a pause until it has confirmed its leadership and collected new reports.
`maxLapseReportAge` does not ensure that, because it counts from when the leader processes a report.
The fix instead lets a lease that is still renewed be [reinstated](../docs/design/delegation.md#renewal-and-takeover).

## A later batch

After the fixes above, at 52234ac: 20,000 `random`, 4,000 `random-rejoins`, 800 `random-outages` and 2,640 `random-mistakes` seeds had no safety violation.
Seed 170054 of `random-mistakes` fails liveness: a group of one replica was rolled back to an image from just after `init`, so it started a log with a
new ID. It owns a `pinned` namespace, so by the trace it waits for `attest destroyed`, which the simulated operator does not send after a rollback.

## A notification that was counted but never delivered

Random seed 1515 at f2cd2ef left a lock held by a live session that did not know of it. The leader had probed the waiter before the release committed, so the grant sent only its
notification count. The probe was lost, and another command of the session made the grant final. With the count delivered, no renewal showed a gap.
The count now follows the answer to that acquisition. It was the only violation in 1,400 seeds of four scenarios.
That image can no longer be drawn: a cluster now starts only once every group has reported, and so has committed its log ID.

## A restarted leader forgot the lease (`random-outages` 1100143)

A leader restarted and won the election, while its region reached no renewal quorum. Its followers had copies of the deadline, but copies went only from the leader to them.
So a cut-off region stopped at once, instead of after the promised 9 s. A leader that has no quorum of promises yet now asks the other replicas. Each copy is shrunk by the drift bound
and counted from its request, so a deadline cannot grow in a cycle. `restarted-leader-behind-split` lost its lock in 20 of 20 seeds before.

Seed 2230000 of `delayed-surrender` was the script's own error: it took a progress report for the surrender. Surrenders are now a message kind of their own.

Seed 3284627 of `random-mistakes` restored an image from between a second `init` and a group's first election. That group then started a second log, and its `pinned` namespace
waited for an attestation, as the runbook says. The simulated operator now treats such an image as one from before the `init`.

## The batch of the finished build

At 9bc3a62b, 30,911 new seeds of the nine random scenarios had no violation. Of those, 23,520 were `random`, 1,875 had the availability oracle, 738 overload and 724 rollbacks.
An earlier batch of about 20,400 had two liveness failures, which [were fixed](abandoned-memberships.md). A seed with the oracle takes over 2 s, so 100,000 of them were not run.
