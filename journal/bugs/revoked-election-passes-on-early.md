# A revoked election passed on before a reported deadline

An independent model-run test of the API found two cases. In both, `Lead` had returned, but a validity from `ValidateToken` had 6 to 8 s left.

**Slow commits: fixed.** With syncs of 100 ms, the planner chose the successor before the revocation was committed, and a pass asked for an ordinary handover meanwhile.
The planner now only validates the request before the commit. `TestUncommittedRevocationStartsNoHandover` shows it. It costs nothing.

**A handover that has already begun: fixed.** If `Lead` was already stopping, as after a move, the elector released as soon as it returned, and the table freed the lock.
From regional format version 5, a release, cancellation or close moves a revoked grant to a placeholder session. The last validation counts as its last renewal, so the ordinary
expiry frees the lock, also after a leader change or a move. No client changes, and the release is still answered at once. Rejecting the release instead would have needed a new log entry,
and a close that outlasts its timeout.

**Cost.** Every revoked election passes on two commits later, and watches show that vacancy. A `Lead` that returns early leaves the election without a leader for up to one TTL,
which a move starts again. A new planner in that time forgets the chosen successor, so the instance whose `Lead` has returned can win the next term. Listings show the placeholder as a revoked session, and its expiry is counted.

**Tests.** `TestRevocationDuringAHandoverOutlastsAValidation`, `TestReleaseOfARevokedGrantOutlastsItsValidity` and `TestNewLeaderExpiresARetainedGrantAfterItsValidity`.
