# Election sets with bad instances

## Problem

With ten instances and 1,000 elections, one instance that was killed every second left about half of the elections without a leader, because each
start took a new share. An instance whose work failed at once caused 1,900 terms a second. Killing eight instances behind agents cost 5 s. With a 2 s warm-up,
a redeploy moved one election ten times and kept it down for 21 s, and adding an election meant restarting every elector.

Four languages implement the client, so every rule that could be the planner's is the planner's.

## Warm handover

| Option | Assessment |
|---|---|
| The assignment lists elections to prepare, and the poll lists those that are ready | Two more lists, and a state that a new planner must relearn. Not built. |
| **A member prepares before it sends its acquire** | The planner already waited until the successor was queued. No new message, it works against earlier servers, and standbys are warm too. |

A change of standby now costs a warm-up, so the previous one stays queued until its replacement is. Preparation has no timeout, because any default would restart
some service's legitimate warm-up for ever. If an election has no leader for 30 s, the planner keeps its target and tries another standby.

## Changing the list

Earlier gateways reject unknown fields, and an earlier planner ignores a new digest from a known member, so its indexes would refer to the wrong list.
A flag in the reply cannot fix that, because the leader and the gateway are upgraded separately. So a new list increments the member's ID. An earlier
planner sees a new member with the same session. This one recognizes the member by its label and the small difference, which also orders delayed polls.

Balancing after a change would move other leaders, since the first instance to list 200 new elections gets all of them. So only the added elections may move then.

## Probation and backoff

- The first step, 2 s without an election, stops a fast crash loop even if its label changes at each start.
- A crash during the backoff does not double it. Otherwise a loop of 30 crashes would leave the repaired instance idle for minutes.
- The step with one election first lasted for the instance's previous uptime, if that was short. An instance that had run for long and then crashed every 8 s
  took 64 of 1,000 elections down once more. The step now lasts twice the backoff, and the same loop of 20 crashes affects at most two.
- Counting every failure against its instance would put the whole fleet in backoff for one election that fails everywhere. Only the first in a row counts.
- An election first avoided the instances on which it had failed for 10 minutes. After a fleet-wide failure, 5 of 150 random test runs then stayed unbalanced.
  The list now ends with a term of 5 s.
- Preferring proven standbys meant that the first of 19 new instances to pass its trial would replace the others as standby: 4,571 campaigns for 1,000 elections, against
  the test's limit of 4,000. A new standby is no longer replaced for being new.

A `Lead` that resigned before it returned bypassed all of this, because only the elector's own release counted as a failure. Any release does now.

The 5 s after eight crashes came from the grace period for overload, which took eight silent members of ten for a slow leader. The planner is now told when a session ends.

## Redeploys

If each step sends an election to a random instance, it moves n times with a probability of about 1/n!, which is 100 of 12,000 elections for n = 5. So an election that has
moved goes to an instance that has joined since, and balancing takes the elections that have moved least.

A redeploy can be faster than probation. Giving untried instances nothing piled the elections onto the last old one: 2.76 handovers per election, and at most 5, when
ten instances were replaced with no pause. Letting them take elections once the others have 1.5 shares gave 1.92 and 4. The seven paces of `TestRedeploySpreadsItsHandovers`
give 1.60 to 2.16, and at most 3 or 4. The bound of 4 is measured, not proved.

### Leader changes during a redeploy

On saturated cores one election moved up to 7 times. The guess was late polls. But a run with the servers on one core and 50 instances on another
had 6 moves and four changes of the regional leader, and each new planner took every election for unmoved. The most moves in a model of 50 instances:

| Planner | No change of leader | One | Five | Pauses of 0.25 s | Of 0.7 s, for 40% of the time |
|---|---|---|---|---|---|
| Before | 3 | 5 | 7 | 4 | 5 |
| A new planner assumes one move, and balancing takes the oldest terms | 4 | 5 | 6 | 4 | 5 |
| **Every replica counts the releases that name a successor** | 3 | 3 | 3 | 3 | 6 |

In both later rows, "joined since" compares a session's incarnation with the election's token, which no leader change resets. The count is not replicated state,
so a namespace move loses it. In the last column, 7 of 5,000 elections exceeded 4 moves. Some pauses there are long enough to count as failures, and that was left.

With all 117 processes on two cores, the group changed its leader every 3 s and sessions expired, in both of two runs. No promise was violated.

## Revoking one grant

A client's deadline belongs to its session, so a server cannot shorten one grant without the client's help.

| Option | Assessment |
|---|---|
| Renewals carry an acknowledged count of revocations, and the server frees the lock | Changes the safety rules of every client and the most frequent request. Not built. |
| The elector ends the grant, waits out its last deadline, and releases | Built first. It needs no replicated state. But `VALIDATE_TOKEN` gives resources deadlines that the elector does not know, so hung work could still write after the release. |
| **The same, after a logged mark has ended the validities** | Chosen. `spec/revocation.pml` has a counterexample for each of its five guards. |

A frozen elector needs no revocation, because its session expires. One of an earlier release ignores it, and keeps the lock.

## Measurements

[Performance](figures-before-one-table.md#election-sets) has the comparison with 578a659. Its runs on the idle machine are of 33e3a0c. In the run with a p99 of 29 ms, the
virtual CPUs waited 52 s for the host, against about 20 s in the other two.

- Those runs moved one election 5, 5 and 6 times, which the tests had missed because they started from a set that had never moved. After a scale-out every election has
  moved once. The planner sent many to the few redeployed instances, and balancing, which prefers pending handovers, sent them back. A model of 100 instances had 77 elections
  with 4 or 5 moves, and none since an often-moved pending handover counts as expensive. On 32 cores the most is [now 3](loopback-comparison.md#election-sets).
- On three saturated cores, the most moves were then 4, and 7 with the polling change below. [Leader changes](#leader-changes-during-a-redeploy) can cause that.
- 79 kills leave about 7,600 elections with neither leader nor standby, so each needs a plan, a poll and an acquire. That takes about 100 ms, and was not profiled.
- During a redeploy the p99 of plain acquires doubles. The likely cause is that probation keeps some handover pending at all times, so a pass runs about 20 times a
  second, and takes 2.6 ms on a stand-in table. [An incremental pass](incremental-planner.md) came later.
- Letting only the members that await a pass poll every 20 ms saved 5% of the polls, and delayed the replacement of a frozen successor. It was reverted.

The simulator found two faults of liveness. A late poll restarted a probation step, so a distant member never passed a long one. And three dead processes of one
label, which a planner removed together, doubled that label's backoff three times.
