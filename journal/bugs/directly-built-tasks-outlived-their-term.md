# A task that `asyncio.Task` built outlived its term

- **Found by** an independent model-run test of [the fix for callbacks](asyncio-callback-tasks-outlived-their-term.md).
- **Symptom.** On Python 3.11, such a task was never canceled. On 3.14 with uvloop, an aiohttp server that a term had left listening ran its handler after the term.
- **Cause.** 3.11 has no `Task.get_context`. And the search for such tasks ran only at the term's end, while a callback can build one later.
- **Fix.** On 3.11, `gc.get_referents` gives a task's context. From the first term's end, the elector also wraps the loop's `call_soon`, which schedules each step of every task. It cancels a task of an ended term before that step.
  The aiohttp handler no longer ran. The first step of an eager task is a part of the callback that builds it, and still runs.
- **Cost.** Each `call_soon` of that loop takes about 0.5 µs longer: a step of `sleep(0)` went from 1.4 to 1.8 µs with uvloop, and from 2.0 to 2.6 µs without (one run each).
- **What remains.** [A task from a plain thread](../../docs/known-issues/task-from-a-plain-thread-ends-with-its-term.md).
- **Tests.** `test_directly_built_task_ends_with_its_term` and `test_task_that_is_directly_built_after_its_term_takes_no_step`.
