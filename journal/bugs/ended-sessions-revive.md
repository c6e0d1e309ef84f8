# A closed or expired session took its lock again

An independent model-run test of the Go client paused a gateway for half a second, with a session's first acquisition unread. The client failed over,
got the lock, released it and closed the session. When the gateway resumed, the closed session held the lock under a new token, for 1.22 TTLs.

**Cause.** Only the session's record rejected delayed copies, and it was deleted when the session ended. The copy carried `attach`, which created the
session again. The same followed an expiry, and a host agent's close.

**Fix.** From regional format version 5, a deleted session leaves a tombstone that rejects its `attach`. Tombstones cannot last for ever, so the age of a
request is bounded too: the only unbounded wait was in a paused gateway, which now discards the writes of its old connections after a pause of 20 s.

A random run then still showed a second grant to one acquisition. Its first session had ended at the client before any command reached the table, so there was no
tombstone. All four clients now cancel an acquisition on such a session before they restart it, which costs a round trip.

**Options not taken.** A fixed number of tombstones lasts only seconds in a mass expiry. An `attach` that names a recent revision costs each new session a round trip.

**Costs and limits.** A tombstone takes 8 bytes in a snapshot or a move, and about 30 in memory, for one to two minutes. It counts as 16 against the group's
capacity. Above 35,000 ended sessions per second in one namespace, tombstones last less than a minute. A takeover starts with none, so a copy
that outlasts one holds its lock until it expires: `TestDelayedAcquireRevivesNoClosedSessionAfterATakeover` is the expected failure.

**Attempt at the takeover.** The plan was to discard a gateway's old writes after any pause that spans a takeover. On real processes, five gateways were paused for 7.6 s across one,
each with an unread copy. All five read the copy before the new directory, sent it to the previous owner, and failed it. So that guard would rarely apply, and it misses a stalled connection,
whose copy equals the first acquisition of a live client. Only a `RETRY` for every first acquisition after a takeover could tell them apart. That would delay every client when it is most urgent, so it was not built.

**Tests.** `TestDelayedAttachDoesNotReviveAnEndedSession`, `TestTombstonesAreDroppedOnlyAfterTheirRetention`, `TestWritesFromBeforeALongPauseAreNotForwarded`,
and the vector "A grant whose validity has elapsed on arrival is not delivered".
