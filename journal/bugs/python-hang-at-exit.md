# A program with the blocking Python client never exited

An independent model-run test of the clients left a generator suspended inside `with session.acquire(...)` when an exception ended the program. The process
printed its traceback, and then stayed with no end, so no supervisor restarted it. A watch's `with` block and `client.close()` in `__del__` did the same, also in 0.5.0.

The interpreter closes such a generator during its finalization, when a daemon thread can no longer run. The call waited for the client's thread.

Calls now raise `ClosedError` once `sys.is_finalizing()` is true, and `close` returns at once. The locks expire, as after any exit without `close`. Handlers of `atexit` run
earlier, and still release. Java's daemon threads keep running during shutdown hooks, and Go and TypeScript run no finalizer at exit.

Test: `test_program_exits_with_a_generator_suspended_in_a_with_block`.
