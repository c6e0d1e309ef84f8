# A failed acquisition left its minimum hold

- **Found by** an independent model-run test of the client libraries.
- **Symptom.** An acquisition with a minimum hold timed out, or its session was closed, just as it was granted. The lock was then retained for the whole hold, so no host ran the job.
- **Cause.** Only `CANCEL` ends a hold with its grant. Python and Java withdrew an undelivered grant with `RELEASE`. At a close, all four clients left the unfinished acquisitions to `CLOSE_SESSION`.
- **Fix.** An undelivered grant with a hold is canceled. A close cancels each such acquisition, and sends `CLOSE_SESSION` only after the answers, because a `CANCEL` that needs a retry would otherwise come too late.
  While the owner is unavailable, the close reports that as before.
- **Unchanged.** If the client dies, or its session expires before the `CANCEL` arrives, the hold stays. The service cannot tell that from a job that has run.
- **Cost.** Such a close takes one more round trip.
- **Tests.** Two vectors in `minimum_holds.yaml`, `test_undelivered_grants.py` and `UndeliveredGrantTest`.
