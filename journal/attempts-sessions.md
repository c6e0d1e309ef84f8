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
