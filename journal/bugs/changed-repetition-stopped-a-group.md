# A changed repetition of an acquisition stopped its group

- **Found by** independent model-run tests, in four forms.
- **Symptom.** An `ACQUIRE` with some of a suspended acquisition's names made every replica panic, again at each restart. One with the names of two acquisitions got `OK` for a lock that another session held, or held as a reader.
  One that added a minimum hold skipped the wait after a takeover.
- **Cause.** `Acquire` counted the names that had a waiter or a grant with the ID, and compared only the last one's mode. The omitted lock kept its ended holder, and the resumption moved that grant to a list that the reclaim had already emptied.
- **Fix.** From regional format 7, `checkRepetition` requires one revision, mode and hold for all names, and all names of a waiter. A grant records the length of its hold for that.
  In every format, the reclaim's second pass also ends such a grant, and a snapshot may have one. That changes no result that 0.7.0 could reach without stopping. Ignoring ended holders in `MarkUrgent` would have changed some.
  A leader at format 5 now rejects a minimum hold without the log, because a later repetition can no longer add it.
- **Unchanged.** A repetition may name only some locks of a grant, and the answer is then true for those. A comparison of all would index every lock of the session.
- **Cost.** A group at format 6 keeps the wrong answers until its upgrade finishes.
- **Tests.** `TestChangedRepetitionIsRejected` and `TestFormat6ReclaimsALockThatAPartialRepetitionMadeUrgent`. Processes that 0.7.0 had stopped served again with the new binary.
