# Under gevent and eventlet, a signal handler's close freed a greenlet's lock

- **Found by** an independent model-run test of [the earlier fix](python-signal-close-without-a-block.md).
- **Symptom.** A greenlet held a grant without a `with` block. The lock was free when its interrupted step resumed.
- **Cause.** The close searched for a handler only on the main thread. With those libraries, the current thread is the interrupted greenlet.
- **Fix.** Every close searches its stack.
- **Cost.** Another thread that calls a registered handler as a function also leaves its locks to expire.
- **Test.** `test_close_in_a_signal_handler_keeps_the_lock_of_a_greenlet`.
