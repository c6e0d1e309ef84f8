# A leader change dropped a revocation, or prolonged a forced release

An independent model-run test of a regional group changed its leader during each of the two commands.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A hung instance still led 42 s after a committed `election-set revoke` whose caller had left | The mark on the lock was replicated, but its delivery was only in the planner's memory | The planner reads revocations from the table, which indexes its revoked locks. That also covers a move, and a holder that the planner had forgotten | `TestRevocationOutlastsEveryValidation` |
| A dead holder's lock was free after 21 s instead of 12 s | Each replica recorded a forced release as a renewal, to cover one that it would skip afterwards | A replica records that instant only if such a renewal arrives | `TestForcedReleaseDoesNotProlongADeadHolder` |

A new leader does not know when a token was last validated, so each one waited 1.22 TTLs before it delivered a revocation, and repeated changes postponed it without bound.
No validation that is sent after the commit gets a validity, so the wait now runs from when that replica applied the revocation (`TestRevocationEndsATermOnTimeDespiteLeaderChanges`).
A restart or a move loses that instant, as it does the time of a dead holder's last renewal. Instants do not compare between processes,
and a wait that is too short gives two leaders, so that stays open: with three moves, a revocation took 37 s (`TestRevocationEndsATermOnTimeDespiteMoves`, an expected failure).
