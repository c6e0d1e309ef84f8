# A revoked election passed on before a reported deadline

An independent model-run test of the API found two cases. In both, `Lead` had returned, but a validity from `ValidateToken` had 6 to 8 s left.

**Slow commits: fixed.** With syncs of 100 ms, the planner chose the successor before the revocation was committed, and a pass asked for an ordinary handover meanwhile.
The planner now only validates the request before the commit. `TestUncommittedRevocationStartsNoHandover` shows it. It costs nothing.

**A handover that has already begun: open.** If `Lead` is already stopping, as after a move, the elector releases as soon as it returns. That release ends the validity early, as it does without
a revocation. `TestRevocationDuringAHandoverOutlastsAValidation` is the expected failure. Two fixes are possible, and neither has been tried:

- The table rejects the release, cancellation and close of a revoked grant until the leader has logged that its deadline has passed. That needs a new log entry, and clients that retry all three.
- The elector learns of the revocation at once, with its deadline. That changes four clients, and still races with a release in flight.
