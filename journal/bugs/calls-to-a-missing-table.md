# Calls hung while a restored group lacked their table

- **Found by** an independent model-run test of recorded client histories.
- **Symptom.** A group was restored from images that predated a move to it. Gets and tries of that namespace returned only after the recovery, up to 56 s later.
- **Cause.** The [limit on `RETRY`](calls-to-a-frozen-namespace.md) was kept in the table, so a missing table had none.
- **Fix.** After 6 s of requests for a missing table, the leader answers `UNAVAILABLE`.
- **Test.** `TestMissingTableIsReportedAsUnavailable`.
