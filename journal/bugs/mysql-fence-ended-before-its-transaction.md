# The MySQL fence could end before its transaction

**Found by** an independent review of the fences, before their release.

`Check` fenced the caller's `sql.Tx`. MySQL ends a transaction at a deadlock and at an implicit commit, `sql.Tx` does not notice, and each later statement commits without a fence.

| Option | Verdict |
|---|---|
| A callback, and a second check before the commit | Too late: the statements in between have already committed |
| The same with `autocommit = 0` | Covers a deadlock, but a second implicit commit publishes unfenced writes |
| A wrapper that inspects statements and errors | It needs a parser, cannot see into stored procedures, and is no `*sql.Tx` |
| An XA transaction that commits in one phase | **Chosen.** The server rejects implicit commits, and commits nothing after a deadlock |

`Run` and `RunWithClaims` replace `Check` and `CheckClaim`, which no release had. They add four statements. An empty transaction took 0.83, 0.92 and 0.84 ms before,
and 0.90, 0.81 and 1.11 ms after, on a busy machine. Two of the four only let the callback have a `*sql.Tx`, which query builders expect.

## A snapshot before the wait for a second lock

A reader's check makes a plain read, which takes the transaction's snapshot. If the check of a second lock then waited for its previous holder, the transaction
missed that holder's last commit. The test counted 0 rows instead of 1. The fence now takes the row locks of all claims before any plain read.

## An uncommitted token

Under `READ UNCOMMITTED`, a reader saw a later reader's uncommitted token, and did not record its own. After that one's rollback, an earlier writer passed.
At that level a reader now locks the row of the newest token.

Tests: `UncommittedMarkIsNotTrusted`, `NoStatementEndsTheFence`, `NothingCommitsAfterADeadlock` and `SnapshotFollowsTheWaitForEveryLock` in `TestMySQLFence`.
