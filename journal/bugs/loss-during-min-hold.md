# A lock that was lost during `--min-hold` let its job run twice, silently

An independent model-run test of the command line paused the server beyond the TTL after the job had ended. `meridian lock` treated the loss like the end of the wait,
and a second instance ran the job within the minimum hold time.

It now reports the loss on stderr. It keeps the command's exit code, because 76 says that the command was terminated, and a caller that retries it would repeat a finished job.

The second run remains open. The minimum hold is a lease that the client renews, and these attempts did not replace it:

| Attempt | Result |
|---|---|
| A session whose TTL covers the hold | The owner rejects a TTL above the delegation duration, 15 s by default and at most 1 min. It would cover only holds that `--ttl` already can |
| The same, with that check removed from the owner | With `--min-hold 5m`, the lock outlasted a pause of 30 s. When the owner's region was then cut off, another region ran the job again after 19 s. The TTL is fixed for a session, so a holder that died near the end of the hold would block the lock for a second whole hold. It also changes how an entry is applied |
| Another process renews during the hold | Not built. It would outlast SIGSTOP to one process group, but no paused machine and no cut link |

No fix within one region covers a takeover. The next owner has the same inputs whether or not the lost owner granted the lock, so it either grants within the hold, or delays every lock of the namespace by the longest possible hold.
A complete fix must record each hold in the global log before the job starts. `--min-hold` would then need a global majority, which no other acquisition does.

Tests: `TestLossDuringMinHoldIsReported`, and the expected failure `TestMinHoldOutlastsAPauseOfItsHolder`.
