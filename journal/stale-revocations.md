# Revocations that commit late

## Problem

A region was cut off, and the global leader logged the revocation of its lease just as it lost its quorum. The region returned and served for 25 s.
When the voters came back, the entry committed. The owner stopped at once, its holders lost their locks, and the takeover took another 18 s. That happened in 4 of
4 runs on real processes. The simulator had found a variant in 2 of 5,500 seeds: a paused leader resumes with old reports of a lapse.

## Options

| Option | Why not |
|---|---|
| Propose a revocation only after a confirmed read | It narrows the window. The quorum can still fail between the read and the commit. |
| Put a deadline in the entry | Applying an entry must not depend on a clock. |
| Revoke in two entries, the second after fresh reports | The second entry can be late too. |
| Reinstate a revoked lease in a later entry | Needed, but not enough. If the global group fails again just after the commit, a healthy region stops. |

## Design

The revocation exists so that an acceptor that has *confirmed* never acknowledges again. An acceptor that has not confirmed is no different from one
that has not applied the entry yet. So it may keep acknowledging while its promise has run without a gap since an acknowledgement. The owner no longer
stops when it sees the revocation; the model never assumed that it does. Neither rule needs the global group.

Reinstatement then removes the revocation, which would block moves, and would lose one acceptor with each restart. It raises the epoch like a change of terms.

`spec/delegation.pml` is safe with both rules (up to 3.0M states), and has a counterexample for each of three simplifications: counting the promise that a start
makes, reinstating without a new epoch, and dropping previous terms that are not yet retired. `stale-revocation` in the simulator failed in 5 of 5 seeds before.

Both rules start at global format version 3. An owner of the previous release stops at a revocation but keeps renewing, so acceptors that kept
acknowledging would block its takeover for good.
