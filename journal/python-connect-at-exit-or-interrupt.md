# The blocking Python `connect` can hang at exit, or leak its thread

**Status.** Open. **Found by** an independent model-run test of the fixes for [the hang at exit](python-hang-at-exit.md) and [an interrupted start](small-client-defects.md).

| Symptom | Cause | Proposed fix | Expected failure |
|---|---|---|---|
| On Python 3.11, a process whose `__del__` connects at exit never ends. 3.12 and 3.13 raise an error | `Thread.start` waits for a thread that cannot run during finalization | Check `sys.is_finalizing()` first | `test_program_exits_although_a_finalizer_connects` |
| An interrupted `connect` rarely leaves its thread | The interrupt arrives after `LoopThread` has started it, and before the `try` in `connect` | Start the thread inside that `try` | `test_connect_that_is_interrupted_after_its_thread_has_started_leaves_no_thread` |

Both tests pass with a prototype of those changes, which has had no other test.
