# The blocking Python `connect` hung at exit, and can leak its thread

**Found by** an independent model-run test of the fixes for [the hang at exit](python-hang-at-exit.md) and [an interrupted start](small-client-defects.md).

**The hang.** On Python 3.11, a process whose `__del__` connected at exit never ended. `Thread.start` waited for a thread that cannot run during finalization.
`connect` now raises `ClosedError` first, as every other call does. `test_program_exits_although_a_finalizer_connects` shows it.

**Open.** An interrupted `connect` rarely leaves its thread, if the interrupt arrives after `LoopThread` has started it and before the `try` in `connect`.
`test_connect_that_is_interrupted_after_its_thread_has_started_leaves_no_thread` is the expected failure. It passes with a prototype that starts the thread inside that `try`.
A complete fix must also stop a thread that may never have started, without waiting for it. That was not tried.

**Fixed later.** `connect` starts the thread inside its `try`, and the thread creates the event loop, so one that never starts owns no descriptor. `stop` waits only for a thread whose start has returned.
