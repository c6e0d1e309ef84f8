# Attempts at open issues of sessions and waiters

## An abandonment across a leader change

[The issue](../docs/known-issues/abandonment-survives-a-leader-change.md) has two causes. In its scenario the new leader gets the notice, but must assume that its predecessor validated a token of the session just before the election.
A resource may rely on that validation for a TTL, so the notice has no effect.

[The attempt](patches/logged-first-validation.patch) sends each session's first `VALIDATE_TOKEN` through the log. A replica that has applied the session's creation and no such entry then knows that nobody has validated it.
The scenario failed in 20 of 20 seeds without the patch, and in none with it. The patch was not taken:

- A session's first validation becomes a write. It waits for the disks, and gets no validity while a commit stalls.
- It does not help a session that was ever validated, or one that the new leader has loaded from a snapshot. Long-lived sessions are mostly of the second kind, so the mark would have to be in the table, its moves and its copies.
- A notice that the old leader has taken is still lost with it. The followers would have to record that too.

So it changes a rule that mutual exclusion depends on, and removes only a part of a delay that needs two faults. It has no model.

## A long TTL across a stop of the servers

[The issue](../docs/known-issues/long-holder-survives-a-stop-of-the-servers.md) had a fix that gave two holders twice, and was removed. No release had it.

A marker expires because another history may have served, and not because its member has forgotten anything. So each member kept its **last proof**: how far its log reached when it was last proven.
A leader whose log covered the last proofs of a majority continued the history. The directory then kept the tables, if that history was still the registered one.

| Commit | Content |
|---|---|
| `1840be59` | The rule, and its model `spec/continuation.pml` |
| `0c10a7ff`, `63a544b6` | Two guards for a group that has followed a second global log, and their tests |
| `ff8b4af2` | The fix of the first hole below |

Independent model-run tests on processes found both holes. Neither needs an attestation or a clone.

| Hole | Trigger | Cause |
|---|---|---|
| An expired marker of an earlier history counted as a last proof. The lock was granted again about 85 s before its holder's deadline, in 3 of 4 attempts | During a long stop, replica B moves to a copy of its data directory. A and B later grant a lock while C is down. During a second stop, A loses its disk, and B returns to its first directory | The rule assumed that incarnations rise. They are drawn again once every marker has expired |
| A rejoin under an unproven leader counted as a last proof. The lock was granted again 21 s into a TTL of 120 s, in 3 of 3 attempts | After a power failure, A has an empty disk, and B and C have images from before a grant. A rejoins. Within 1 s of the election, the follower also loses its disk and rejoins, and the leader restarts | A member that completes a rejoin is proven until its leader's next message. So it had a last proof in the new timeline, whose first leader never logged a new history |

The model found neither. The scenarios `earlier-marker-with-lost-long-grant` and `rejoins-with-lost-long-grant` have these triggers, and each gave two holders under the rule.
[A fix for the second](patches/last-proof-needs-the-vote-floor.patch), on `ff8b4af2`, keeps no last proof if the log has not reached the vote floor. Its script then passed three times. It was not taken, because changes of membership remain unmodelled, and nobody had tested the result.
Even with it, the locks were lost after a second restart just after the stop, and after a stop of half of the voters too.
Another attempt first needs a model that has drawn incarnations, several timelines, and rejoins under an unproven leader.

| Alternative | Why not |
|---|---|
| A marker that lasts for the longest TTL | The group's other namespaces, and its acceptors, would resume beside a history that has served |
| Revive the markers after a read of the directory | Another history that is waiting could register just after that read |
| The last proofs of every voter | A majority that restarts a second before the third member recovers without it, and 6 of 12 seeds lost the lock |

## Reads behind a stalled write

[This one](../docs/known-issues/stalled-write-delays-no-read.md) was only analyzed, and nothing was built.

| Design | Obstacle |
|---|---|
| A follower answers from its committed state | Wrong. A gateway that has counted the syncs may have acknowledged a write that no replica knows to be committed |
| Hold only the reads of tables with uncommitted changes | A busy namespace always has one, and a batch mixes namespaces |
| Hold only the reads of changed locks, as for a secondary | Possible. It adds a record of each changed name to every write, a committed revision for the answers, and batches that are answered in parts |
| Apply nothing early | It gives up the gain of [early replies](early-replies.md) for every write |

## The retry time across a restart

A [change of leader](bugs/retry-time-ended-too-early.md) no longer prolongs a minimum hold. [A restart](../docs/known-issues/retry-time-holds-across-a-restart.md) of the next leader does.
After a reboot of every replica, only wall clocks could show how long the outage was, and a fast one would end the hold early. So no fix exists for that case.
For a restart of processes, the marker could keep the instant of the last entry, or a new leader could ask a follower. Neither was built.

## The retry time across a move

[A move](../docs/known-issues/retry-time-holds-across-a-move.md) stops a table's age from its last capture until its import. Nothing was built.
The destination cannot measure that time without wall clocks, and too high an estimate ends a hold early. The source could report a lower bound, its time since the capture, with the end of the move.
That is a new rule for applying entries, and still omits the last message's delay.

## The wait for a `fast` takeover

[A gateway](../docs/known-issues/gateway-that-is-cut-off-from-a-fast-owner-rejects-calls-on-time.md) that hears nothing from the owner cannot tell a lost region from a cut of its own links. Without the wait, [a remote acquisition fails in every takeover](bugs/fast-validities-did-not-follow-the-lease.md).
It could ask the secondary whether that still hears the owner. That is a new message, and was not built.
