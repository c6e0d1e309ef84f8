# `meridian lock --min-hold` leaves the hold to the service

The command used to keep its lock, and keep running, until the hold had passed. A pause, a crash or a takeover ended the
lock early, and a second host ran the job again. It now passes the duration to the service, and exits when its command ends.

| Case | Rejected | Chosen |
|---|---|---|
| A cluster that is not fully upgraded | Falling back to the old wait, which would run a job twice without saying so | The acquisition fails with `INVALID_ARGUMENT`. Upgrade the servers before the hosts that run the jobs |
| A signal to `meridian lock` | Ending the hold, as before. The job may already have done its work | The hold remains, and `force-release` ends it |
| The command could not be started | Canceling the grant. The client would need a second way to end a grant, which a caller could also use after its work | The hold remains, so that run is skipped. A mistyped command is rejected before the acquisition |

The simulator's check uses true time. A grant lies between its request and the start of its job, so it fails only
if the later start is less than the hold after the earlier request.

Tests: `TestCronJobRunsAtMostOnce`, `TestRandomCronJobs`, and the scenarios `cron-job-through-takeover` and `cron-job-through-move`.
