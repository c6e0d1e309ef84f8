# Under gevent and eventlet, a signal handler's close freed the lock of a waiting block

- **Found by** an independent model-run test of [the close in an idle process](python-signal-close-in-an-idle-process.md), on processes.
- **Symptom.** The main greenlet waited for 3 s inside a grant's `with` block when a handler closed the session. Another process got the lock 1.4 s before the block ended. Without the patch, the lock was left to expire.
- **Cause.** The handler ran in the hub or in the client's greenlet, so the block counted as that of another thread.
- **Fix.** With green threads, a handler's close counts every block.
- **Cost.** The locks of the other greenlets expire too, instead of passing on after the stop timeout.
- **Test.** `test_close_in_a_signal_handler_keeps_the_lock_of_a_waiting_block`.
