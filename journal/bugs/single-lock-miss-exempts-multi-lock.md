# A missed probe for one lock exempted later multi-lock acquisitions

- **Found by** an independent model-run test of the [exemption from probes](two-multi-lock-waiters-starve.md).
- **Symptom.** A session with a standby paused at its turn for a single lock. When it froze in its first `AcquireAll` 15 s later, it blocked a free lock for 3.8 s instead of 0.46 s.
- **Cause.** Any missed probe started the exemption, and the standby kept it from ending.
- **Fix.** Only the return of a multi-lock acquisition starts it. The first version of that rule [starved a late return](multi-lock-retry-starves.md).
- **Cost.** None.
- **Test.** `TestMissedProbeForOneLockExemptsNoLaterReservation`.
