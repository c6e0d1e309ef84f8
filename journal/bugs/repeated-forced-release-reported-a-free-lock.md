# A repeated forced release reported a held lock as free

**Found by** an independent model-run test with overlapping faults, on processes. No release had the cause.

**Shown.** A forced release was retried across a leader change, during which its holder expired and a waiter got the lock. The response had the current revision and no `held`, while watches showed the new holder at that revision.

**Cause.** The answer to a repetition describes only the revoked grant, but had the table's revision, as a state of the lock does.

**Fix.** It has no revision. No replicated state changes. A caller must still read the lock to learn whether it is free.

**Test.** `TestRepeatedForcedReleaseOfAnEndedGrantHasNoRevision`.

**Cost.** None.
