# The asyncio elector separates a term's work from its cleanup

## Problem

One callback held both the work and its cleanup. After a loss, work must stop at once even if a library discards the cancellation, and cleanup must not be
canceled, because it may be what stops the workers. [Every heuristic](bugs/python-lost-campaign-workers.md) that tried to tell them apart failed for some program, and
the last one read private attributes of asyncio. Lost campaigns worked for 20 s, or with no end.

## Decision

The application separates them, into `prepare`, `lead` and `clean_up`. `lead` and the tasks from `leadership.create_task` run behind a wrapper that reads the clock before each
step, and after a loss throws `CancelledError` at every `await`, as Trio's cancel scopes do. A handover only sets `stop_cause`.

The old signature could not stay. Under the wrapper, `finally: await flush(); worker.cancel()` never reaches the second call, so a correct program of 0.6.0 would leave a worker running
with no end. Such a program now fails at `start_elector`, with the upgrade step.

## Children of a term's tasks

A first prototype wrapped only the registered tasks. A child of `TaskGroup` or `gather` gets one cancellation from its parent, and aiohttp or Python 3.11's `wait_for` can discard that.

| Option | Result |
|---|---|
| Leave children to the fence | The most idiomatic asyncio program would still work beside its successor |
| Cancel every task that the term has started | Tried before: it breaks a shared pool that the term happened to open |
| Walk the tree of awaited tasks | Needs `_fut_waiter`, `_children` and local variables of asyncio |
| **Wrap every descendant through the loop's task factory, and make a cancellation permanent if it comes from the lost term** | Chosen |

The origin is exact: `Task.cancelling()` of each descendant is compared before and after a step of a lost task, during which no other code runs. A pool's own `asyncio.timeout` therefore
never counts. Descendants also skip 32 iterations of the loop after the loss, so that none takes a step while the cancellation descends through nested groups.

Two attempts failed:

- Throwing again within one step, without handing the awaited future to the task. A pending future then keeps its blocking flag, and its next awaiter gets `RuntimeError`. That variant was
  dropped on reading; restricted to finished futures it worked, but its backoff delayed the outer of two nested groups, whose children kept running. Deferring descendants made it unnecessary.
- Making every task that starts after the loss a member would also stop `wait_for`'s inner task, but it would cancel `asyncio.shield(release())`, with which pools take connections back.

A later [independent check](independent-check-of-clients-and-fences.md#asyncio) replaced the permanent factory and the comparison of counts.

## Costs

- A breaking change, and a task factory on the application's loop. An application that later replaces the factory without calling the previous one loses the tracking of children until the next term starts.
- A lost task's `async with` cannot await in its exit. A library that does not shield that can leak a connection.
- A `lead` that ignores `stop_cause` delays its handover, where a cancellation used to end it.
- Each step of a term's tasks reads the clock.

## What remains

A thread, and code that never awaits or that catches `CancelledError` in a loop. Python cannot preempt them, so only a fence stops them.
A task that nothing cancels [now ends with its term](bugs/asyncio-tasks-outlived-their-term.md).

Tests: `test_cancel_scope.py` and `test_lost_terms.py`, on Python 3.11, 3.12 and 3.13.
