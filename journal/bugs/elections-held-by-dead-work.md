# Dead or abandoned work kept its election

Independent model-run tests of the clients found elections that stayed held indefinitely. Reading the Go client for the same mistake added the last row.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A blocking Python campaign raises `StopIteration` | An asyncio future rejects that exception, and so never completed | The thread's exception is passed as a result | `test_failed_campaign_is_logged_and_repeated` |
| Go or TypeScript work outlasts the shutdown timeout, and keeps proclaiming | Only the renewals stopped, and every command extends a session | The namespace session ends locally, as in Python | `TestAbandonedElectorSendsNoProclamation`, `client.test.ts` |
| `Lead` or `Prepare` calls `runtime.Goexit` | The elector was told only after a return | A deferred call tells it, except after a panic | `TestElectorRepeatsCallbacksThatExitTheirGoroutines` |

Rejecting only `Proclaim` would not be enough, because the releases of other late terms extend the session too.

## Cost

After a shutdown timeout, an election always waits for the expiry, even if its work then stops or a host agent sees the process exit.
