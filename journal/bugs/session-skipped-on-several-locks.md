# A session that was skipped on two locks lost both turns

- **Found by** an independent model-run test of leads from reading the code.
- **Symptom.** A paused client that waited for two locks queued again at the end of both queues, not at the front.
- **Cause.** A session recorded one lock's checksum. The second skip replaced it, and the first new waiter cleared it.
- **Fix.** From regional format version 5, a session records a turn for each of the last 256 locks on which it was skipped, and the acquisition that used it.
- **Cost.** 12 bytes of state for each such lock, until the session ends.
- **Tests.** `TestSessionSkippedOnTwoLocksKeepsBothTurns` and `TestSessionSkippedOnTwoLocksKeepsEachTurnOnce`.

Adding the field showed that an import into a group of version 4 kept a session's `unresponsive` mark, which that group's replicas of 0.5.0 ignore. After the upgrade, they could
have skipped different reservations. The import now drops it (`TestImportDropsTheWaiterFieldsOfALaterVersion`).
