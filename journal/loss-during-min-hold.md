# A lock that was lost during `--min-hold` let its job run twice, silently

An independent model-run test of the command line paused the server beyond the TTL after the job had ended. `meridian lock` treated the loss like the end of the wait,
and a second instance ran the job within the minimum hold time.

It now reports the loss on stderr. It keeps the command's exit code, because 76 says that the command was terminated, and a caller that retries it would repeat a finished job.

The second run remains open. The minimum hold is a lease that the client renews. To outlast the session, it would have to be replicated state that takeovers wait for too. That was not built.

Tests: `TestLossDuringMinHoldIsReported`, and the expected failure `TestMinHoldOutlastsAPauseOfItsHolder`.
