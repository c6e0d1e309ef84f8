# A forced release after a move reported "not held"

**Found by** an independent model-run test of moves. It was a regression of [renewals during moves](holders-lost-in-moves.md).

**Symptom.** Within 3 s of a move, `force-release` revoked a holder with a TTL of 1 s, but exited with "lock is not held". The audit log showed no success.

**Cause.** The previous owner could still renew that holder, so the new one answered `RETRY`, although it had applied the request. The holder closed its session, and the next attempt found the lock free.

**Fix.** The leader answers `OK` once, with the remaining time in `retry_after_ms`. The gateway delays that response, and meanwhile discards those to retransmitted copies.

**Rejected.** A leader that delays the response itself loses it in a crash, and the client's next attempt again finds the lock free.

**Cost.** A gateway of 0.5.0 answers at once, so the holder's deadline can then be 3 s away instead of one TTL. The lock stays held until that deadline.

**Tests.** The scenario `forced-release-after-move`, and `TestGatewayDelaysTheSuccessOfAForcedRelease`.
