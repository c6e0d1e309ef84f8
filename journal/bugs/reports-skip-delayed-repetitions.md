# Reports of abandoned calls skip a live caller whose repetition is delayed (open)

- **Found by** an independent model-run test of the [reports for multi-lock acquisitions](reports-removed-multi-lock-waiters.md). Release 0.5.0 sends no reports.
- **Symptom.** One session had 250 acquisitions of 32 locks, and repeated each call at once at the next of three gateways. The replicas stalled 12 times for 700 ms. In 8 of 10 runs, 1 to 26 of them got `CANCELED` at their turn, against none without those reports.
- **Cause.** From the code, not confirmed: a report needs no new request ID, but the repeated `ACQUIRE` can lose the race for one several times, or wait in its gateway's backlog. Both reports then overtake it. Single locks share that path.
- **Not fixed.** Undoing the reports would grant abandoned calls again, which blocks their locks until the session ends. Counting an `ACQUIRE` that is rejected only for its ID as an open call would change how entries are applied, and would not cover a paused gateway. It was not tried.
- **Test.** `TestHTTPCallerKeepsItsTurnWhileItsRepetitionIsDelayed`, an expected failure. It delays the repetition by a pause of its gateway, because the stalls show the bug only at random. Without the pause, the call is granted.
