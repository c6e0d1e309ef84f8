# Work still ran when its lock passed on

**Found by** an independent model-run test of the [release rule](locks-passed-on-before-the-work-stopped.md). Each step of the work was shorter than the stop timeout.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With `2>&1`, the reader of `meridian elect` overlapped its successor by 0.25 s | stderr kept the pipe open until the exit | stderr is closed too if it is that pipe | `TestElectEndsItsOutputOneStopTimeoutBeforeItResigns` |
| After a cut, a reader that needed 3 s of its `--stop-timeout` overlapped by 0.8 s | Only a signal used that timeout | The output ends early enough before the deadline. The timeout must fit the TTL | The same, and `TestElectRejectsAStopTimeoutThatDoesNotFit` |
| An asyncio `lead` that awaited its canceled worker released at once, 0.24 s before the worker's thread had stopped | A `CancelledError` that left `lead` counted as a return | It counts as an exception | `lead_with_an_escaped_cancellation` |
| After a signal handler had closed a Python client or stopped a tooz coordinator, the interrupted step resumed beside the successor | The close blocked the thread that it waited for | If the closing thread has a tooz lock, or is inside a grant's block, the session is left to expire | `test_close_inside_the_block_of_a_grant_leaves_its_lock_to_expire`, `test_stop_leaves_a_lock_of_its_own_thread_to_expire` |

**Cost.** A handler that closes and then exits hands over only at the expiry. `meridian elect` outlasts an outage that is shorter by its stop timeout less 500 ms, or less a fifth of a TTL below 2.5 s.
With a shared pipe, its later messages are dropped.

**Rejected.** Finishing a signal handler's close on another thread would keep the fast handover, but only the call stack identifies a handler.

Later fixes cover [a signal handler's close without a `with` block](python-signal-close-without-a-block.md), and [tasks that the event loop's callbacks start](asyncio-callback-tasks-outlived-their-term.md).
