# A gateway restart canceled a live multi-lock waiter

An independent model-run test of the [fix for dead waiters](dead-waiters-block-locks.md) restarted the gateway of an HTTP caller that reserved a free lock.
The caller repeated its call at once and got `CANCELED`, and a later waiter held the lock. The stopping gateway's `DISCONNECT` had ended the reservation immediately.

A closed connection now starts a probe timeout. Only the leader's `Disconnect` command, which follows that timeout, ends the reservation. It marks the session
as unresponsive in regional format version 5, because otherwise a new contender could not distinguish the two cases.
`TestReservationOutlastsAClosedConnectionForOneProbeTimeout` shows it.

**Cost.** A killed multi-lock waiter blocks a free lock for 440 ms. A live one that needs longer to reconnect still loses its position.
