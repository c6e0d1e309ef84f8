# A signal handler's close freed the lock of work without a `with` block

- **Found by** reading, after [the fix for `with` blocks](work-outlasted-the-stop-timeout.md).
- **Symptom.** The lock was free 0.5 s into the handler, and the interrupted step then resumed beside the successor.
- **Cause.** The stop timeout ran while the close itself blocked the working thread.
- **Fix.** In a signal handler, a close leaves each session to expire that has a grant outside another thread's block. Python has no call that identifies a handler, so the close searches its stack for a registered handler,
  or for a function whose argument is its caller's frame, or that has deleted the argument after a signal's number. The first misses a handler that resets its signal, and the second one that assigns to its frame parameter.
  A handler that does both needed [another fix](python-close-in-a-disguised-handler.md).
- **Cost.** A handler that closes and then exits hands over at the expiry instead of after 0.5 s, unless a host agent releases on exit.
- **Tests.** `test_signal_close.py`. `test_close_may_interrupt_any_line` required the free lock, and now requires that the grant has ended and the lock is held.
