# Intermittent failures of the expected failures and the rehearsal

An independent model-run search repeated `test/knownissues` and `test/faults` on five cores, and measured how often one attempt shows each bug.

| Test | How it showed | Cause | Change |
|---|---|---|---|
| Both rate limit tests | One of 56 clusters was not ready after 3 min | The readiness probe sends two requests every 50 ms. Once the identity's token bucket was empty, the first took each new token, and the second was rejected | After such a rejection, the dev cluster waits 1 s. `TestReadinessProbeSucceedsUnderARateLimit` fails without that |
| `TestRateLimitDelaysNoNeededReleaseAfterUnneededOnes` | In 56 runs, up to 10 of the 16 releases passed in a row. All 16 would be an unexpected pass, estimated at 1 run in 100 to 500 | A needed release is refunded, so several can pass between a refill of the shared reserve and the flood's next requests | The correct behavior must hold in each of five attempts, instead of one. The load and the limit are unchanged |
| `TestRehearsal` | With a delay of 1 s added to each reload, `group add` was rejected. Real reloads took up to 65 ms | The command followed SIGHUP at once, and the global leader had the old configuration | The rehearsal waits until every node has logged its reload. It then passes with that delay |

These were measured and left unchanged:

| Test | Result | Unexpected pass at |
|---|---|---|
| `TestJavaReportsAMassLossOnTime` | 7 s | 100 ms |
| `TestOverloadIsRejectedPromptly` | 3.1 s | 100 ms |
| `TestHTTPHolderWithAShortTTLSurvivesAMove` | A margin of at most -0.42 s in 28 runs | 0 s |
| `TestBusyGatewayHidesDelaySpikes` | At least 2.0 s in 10 runs | 1 s |
| `TestRemoteLocksSurviveASlowLinkWithoutUDP` | The first loss after 8 to 52 s in 34 runs, with a median of 12 s | 3 min |
