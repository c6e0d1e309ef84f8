# Locks passed on before their work had stopped

**Found by** independent model-run tests of the clients and adapters, mostly with no fault. The rows without a measurement were then found by reading.

Each place had its own idea of when work is over. They now share [one rule](../../docs/using/clients.md#when-a-lock-passes-on): a release or a normal return frees the lock at once,
work that is known to be running leaves it to expire, and anything else waits for the stop timeout.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Closing Go's client before `kubelock` overlapped by 300 ms. Any close of a session with a held grant did the same, in all four clients | The notice and `CLOSE_SESSION` left together | The close waits for the grants' releases, or the stop timeout | `TestCloseWaitsForTheStopTimeoutOfAHeldGrant`, `TestLeaderStopsBeforeItsClosedClientFreesTheLock`, a vector in `sessions.yaml` |
| An elector released at once after an exception, `sys.exit`, `runtime.Goexit` or a rejected `Promise.all` | An exception skips the joins of the callback's workers | The term ends at once, and is released after the stop timeout | `ReleaseRuleTest`, `test_release_rule.py`, `release-rule.test.ts`, `TestElectorRepeatsCallbacksThatExitTheirGoroutines` |
| Every Spring yield overlapped by 180 to 245 ms | A polling endpoint's stop does not wait for its message | The release follows the listeners by one stop timeout | `messageOfAnEndpointEndsBeforeTheSuccessorStarts` |
| A Spring listener that threw left both leaders working with no end | Spring skips the later listeners | The event is published again, with an error handler | `failedListenerKeepsNoOtherFromStoppingItsWork` |
| A Spring listener's `System.exit` left its worker running for 9 s | The shutdown hook waited for the thread that waited for it | The stop returns once that thread is in `Runtime.exit`, and the session expires | `exitInAListenerEndsTheProcessAndLetsTheTermExpire` |
| A graceful shutdown freed a ShedLock task's lock 4 s early | Spring closed the client before the scheduler | The provider is `AutoCloseable`, so Spring closes it first, and it waits for its tasks. A Java holder that outlasts a close keeps its lock until the expiry | `ShedLockReleaseTest` |
| tooz's `stop()` freed the lock of a thread that was still working | It waited only for `stop_timeout`, and tooz cannot tell a holder to stop | If that thread lives, the session is left to expire | `test_stop_leaves_the_lock_of_a_running_thread_to_expire` |
| `meridian elect` without a command passed on 10 ms after its end | It resigned at a signal, and always enabled release on exit | It closes stdout, and waits for `--stop-timeout`. Only 0 enables release on exit | `TestElectWaitsBeforeItResignsByDefault`, `testAgentElectWithoutACommand` |

**Cost.** Each such handover takes 500 ms longer. A program that used a close in place of a release pays that too. A shutdown can wait for a ShedLock task until its `lockAtMostFor`.

**Rejected.**

- Letting every unreleased lock expire at a close: a session that is used as a scope would block its locks for 12 s.
- Waiting only for grants whose end has a listener: the manual's first examples have none, and another thread can close their client.
- Returning the token of an ended Spring term: it removes one cause of exceptions, and a check that stops work.
- Waiting for ShedLock's tasks without a limit: the scheduler that would interrupt them may be closed later.

**What remains.** Work that needs longer than the stop timeout, and of which the library has no handle, such as a thread that a failed callback has left behind.
