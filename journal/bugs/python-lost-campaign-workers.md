# The cleanup and the workers of a lost asyncio campaign outlive its term

The elector of this entry was [replaced](../asyncio-terms.md).

[The present rule](#the-present-rule) has replaced all of the heuristics that the first section describes.

## Heuristics

Independent model-run tests of the electors found two working leaders, for 20 s or with no end. The elector [repeats a lost campaign's cancellation](python-cancellation-discarded-by-libraries.md)
every 2 s unless it is handling an exception, which misjudges both cleanup and work. And `stop_cause` reads the clock, so a campaign can start its cleanup before its first cancellation.

Two cases are fixed: the elector recognizes cleanup in a generator under `anext(generator, default)`, and a campaign that has read its loss gets a tenth of the TTL, at most 1 s. Two general fixes failed further independent tests, and are undone:

- **Marking** canceled a handover's cleanup at a loss, and every task that the campaign had started. A campaign that had read its loss got 2 s.
- **Sampling** repeated a cancellation before `shutdown_timeout` only at the `await` that had discarded it. The first read of a loss from `stop_cause` canceled the task and returned `None`.

The table gives the overlap with the successor, on real processes. A blank was not run.

| The campaign | 0.5.0 | Every 2 s | Marking | Sampling |
|---|---|---|---|---|
| Reads the loss from `stop_cause`, flushes, and stops its worker | Its cleanup | Its cleanup in `finally` or `__aexit__`; elsewhere, **no end** beyond that time | Its cleanup | Its cleanup |
| Catches `CancelledError`, flushes for 3 s, and stops its worker | Its cleanup | Its cleanup in `finally`, `except` or `__aexit__`; elsewhere, **no end** | Its cleanup | Its cleanup |
| Works inside `except OSError`, where aiohttp discards the cancellation | **No end** | **20 s** | 2 s | 0.2 s |
| Posts once per second, and aiohttp discards the cancellation | **No end** | 1 s | | **4 to 11 s** |
| Discards the cancellation, and has a `CancelledError` in a variable | **No end** | None | **18 s** | **No end** |
| Loses its term in a handover's cleanup, which then stops a timer | 2.9 s | 2.9 s | **No end** | 2.9 s |
| Drains a queue in its cleanup, and then stops a timer | 0.7 s | 0.7 s | **No end** | 0.7 s |
| Awaits its workers after reading `stop_cause`, with a TTL of 3 s | None | None | **1.3 s** | None |
| Checks `stop_cause` before a write, after blocking the loop | **One write** | None | | **One write** |
| Opens a shared connection pool on first use | None | None | **Breaks the pool** | None |
| Is a blocking one, and threads inherit contexts | | None | **Fails other calls** | None |

The first two rows at first had no end in `finally` too, because a task enters it there without an exception. The elector now recognizes such a block from its bytecode
(`cleanup_blocks.py`; tested on Python 3.11, 3.12 and 3.14). It follows each step of the task from the loss, and exempts it only while it has awaited nothing else and no
library has withdrawn its cancellation. A further independent test found loops that check `is_valid()` and await only in such blocks, which then worked for 20 s. So without a cancellation, only
a task that first read the loss from `stop_cause` is exempt, as it in effect was in 0.5.0, and only until it repeats that read. No other row changed.
The next independent test made two reads through one helper, which counted as a repetition, and aborted the cleanup. A repetition now needs the same stack, and an `await` in between.
A test of that found two open cases, both worse than in 0.5.0. Other awaits between the read and `finally` end the exemption, so the cleanup is aborted. And a loop that awaits only in such blocks
works until `shutdown_timeout` if its first read had another stack, which is new with this rule.

The costs: such a loop that also discards its cancellation works until `shutdown_timeout`. And a worker that such a cleanup would stop, as in an
enclosing `TaskGroup`, runs until the cleanup ends, as it does if the cancellation comes first.

Outside those blocks, the second and fifth rows look the same, and need opposite treatment, so the first two stay worse than in 0.5.0. So do a loop on `stop_cause` that first reads the loss from `is_valid()`, and a child task that reads the loss,
whose cleanup gets the first cancellation: sparing it would spare its working siblings too. Canceling the campaign's remaining tasks after an aborted cleanup was rejected without a run:
a `TaskGroup` around the manual's loop also ends by the delayed cancellation, so a shared pool would break again.

Tests: `clients/python/tests/test_lost_terms.py`, whose `KNOWN_FAILURES` are strict expected failures, as are `test_handover_cleanup_stops_at_a_loss` and
`test_discarded_cancellation_is_repeated_promptly`.

A campaign that has discarded a handover's cancellation is canceled again only 2 s after a later loss. Doing so at once would abort cleanup outside a handler.

The time after a read has a cost, which an independent model-run test found: after a pause the successor already leads, so the campaign's `TaskGroup` works beside it for that long.
That is `test_workers_stop_promptly_after_a_read_of_the_loss`. Another thread's read also counted at first, because `current_task(loop)` ignores the calling thread.

## The present rule

Each heuristic had made some correct program worse than in 0.5.0, with no end, to shorten an overlap that had a bound. So they are undone, with `cleanup_blocks.py`:

1. A campaign is canceled once, as in 0.5.0. After a loss, the elector cancels it again after each `shutdown_timeout`. The same interval for every repetition leaves the cleanup that a repetition starts its full time.
2. On the event loop, `stop_cause` reports a loss only once the campaign is canceled, as in 0.5.0. A read of an expired deadline schedules that cancellation. Another thread gets the cause at once, and the cancellation is queued ahead of that thread's result.

No rule can both report the loss first and keep every program of 0.5.0 working. After `while not stop_cause`, one program awaits its flush, which must not be canceled, and another
awaits its workers, which must be. Up to that `await` they are the same. Raising `CancelledError` from the read would skip the cleanup of a loop that catches it around its own `await`.
A loop that never yields cannot be canceled, so it gets the cause a tenth of the TTL after its first read. That is before the next term.

An earlier repetition when `Task.cancelling()` falls to 0 was rejected. It would cover aiohttp, but asyncio's manual tells every program that suppresses a cancellation to call `uncancel`,
so the count does not tell a library from a cleanup (`lead_with_cleanup_after_uncancel`). `TaskGroup` discards a cancellation without lowering the count.

### Python 3.11's `wait_for`

[Its repetition](python-discarded-cancellation.md) also aborted cleanup, which this comparison found. A loop on `stop_cause`, `is_valid()` or a flag of its own survives a discarded
cancellation in 0.5.0, and the repetition then reached its `finally`. A narrower repetition spared errors, `is_valid()`, `stop_cause` and children, on the argument that the rest
equals a cancellation of 0.5.0 that comes one step later. An independent model-run check refuted that: a program that sets its own flag and then closes the client orders the two itself, and always lost its cleanup.
So the first cancellation is a plain `Task.cancel`. Only those at `shutdown_timeout` are repeated at once, because a busy loop around `wait_for` would discard each of them.

### Measurements

Two instances ran as processes, with a TTL of 3 s. The leader was paused until 5 s after its successor had started. The tables give the seconds for which its callback or worker then ran, observed for 26 s.
Each cell is one run, on Python 3.11 unless noted, with aiohttp 3.14 and uvloop 0.24. From Python 3.12 on, the rows for `wait_for` with `is_valid()` or an error are races that 0.5.0 loses too.

| The campaign | 0.5.0 | Every 2 s | Present | Present, Python 3.13 | Present, uvloop |
|---|---|---|---|---|---|
| Loops on `stop_cause`, catches `CancelledError`, flushes for 3 s, and stops its worker | 3.0 | **> 26** | 3.0 | 3.0 | 3.0 |
| Loops on `stop_cause`, and flushes in `finally` | 3.0 | 3.0 | 3.0 | 3.0 | 3.0 |
| Loops on `is_valid()`, and flushes in `finally` | **> 26** | 0.1 | **> 26** | 0.1 | **> 26** |
| Retries aiohttp requests that time out (a race) | **> 26** | 2.0 | 0.0 | 20.1 | 20.0 |
| The same inside `except OSError` (a race) | **> 26** | 20.1 | 0.0 | 20.1 | 20.0 |
| The same once per second (a race) | 0.0 | 2.0 | 0.0 | 0.0 | 20.0 |
| Retries a `TaskGroup` whose child times out | **> 26** | 2.0 | 20.1 | 0.0 | 20.0 |
| Discards the cancellation, and has a `CancelledError` in a variable | **> 26** | 2.0 | 20.1 | 20.1 | 20.0 |
| Loses its term in a handover's cleanup, which then stops a worker | 2.7 | 2.8 | 2.9 | 2.8 | 2.8 |
| Drains a queue in its cleanup, and then stops a worker | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 |
| Awaits its workers after reading `stop_cause` | 0.0 | 0.3 | 0.0 | 0.0 | 0.0 |
| Starts a shared pool's task, which must survive | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| Loops around `wait_for` | **> 26** | 0.1 | 20.2 | 0.0 | 20.0 |
| The same in a child of a `TaskGroup` | **> 26** | 0.0 | 20.2 | 0.0 | 20.0 |
| Loops on `stop_cause` around `wait_for`, and flushes in `finally` | 1.0 | **> 26** | 1.0 | 1.0 | 1.0 |
| The same on `is_valid()` | 1.0 | **> 26** | 1.0 | 1.0 | 1.0 |
| Leaves such a loop by an error of the operation | 1.0 | **> 26** | 1.0 | 1.0 | 1.0 |
| Cleans up for 23 s, and then stops its worker | 23.0 | **> 26** | **> 26** | **> 26** | **> 26** |
| Checks `stop_cause` before a write, directly after a pause | **One write** | 0.0 | **One write** | **One write** | **One write** |
| Loops on `stop_cause`, and never yields | **> 26** | 0.0 | 0.3 | 0.3 | 0.3 |

The cases of `test_lost_terms.py`, without their prefix `lead_`. In `while_valid`, `with_cleanup_after_an_error`, `with_cleanup_in_a_child`, `with_cleanup_outside_a_handler` and `with_handover_cleanup`, the cleanup lasts 120 s.

| The campaign | 0.5.0 | Every 2 s | Present | Present, Python 3.13 | Present, uvloop |
|---|---|---|---|---|---|
| `in_an_error_handler` | **> 26** | 20.1 | 20.1 | 20.1 | 20.0 |
| `until_invalid` | **> 26** | 0.1 | **> 26** | **> 26** | **> 26** |
| `until_stop_cause` | **> 26** | 0.1 | **> 26** | **> 26** | **> 26** |
| `while_valid` | **> 26** | **> 26** | **> 26** | **> 26** | **> 26** |
| `with_a_child_that_reads_the_loss` | 1.0 | **> 26** | 1.0 | 1.0 | 1.0 |
| `with_a_discarding_child` | **> 26** | 20.1 | 20.1 | 20.1 | 20.0 |
| `with_a_discarding_worker` | **> 26** | **> 26** | **> 26** | **> 26** | **> 26** |
| `with_a_loop_that_reads_the_loss_elsewhere` | 0.0 | 20.1 | 0.0 | 0.0 | 0.0 |
| `with_a_task_group_after_finally` | 0.5 | 0.6 | 0.5 | 0.5 | 0.5 |
| `with_aexit_after_a_read_of_the_loss` | 3.0 | 3.0 | 3.0 | 3.0 | 3.0 |
| `with_await_in_a_loop_condition` | **> 26** | 2.0 | 20.1 | 20.1 | 20.0 |
| `with_awaits_between_the_read_and_finally` | 1.5 | **> 26** | 1.5 | 1.5 | 1.5 |
| `with_checks_before_each_write` | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 |
| `with_cleanup_after_a_caught_cancellation` | 3.0 | **> 26** | 3.0 | 3.0 | 3.0 |
| `with_cleanup_after_an_error` | **> 26** | **> 26** | **> 26** | **> 26** | **> 26** |
| `with_cleanup_after_uncancel` | 3.0 | **> 26** | 3.0 | 3.0 | 3.0 |
| `with_cleanup_in_a_child` | **> 26** | **> 26** | **> 26** | **> 26** | **> 26** |
| `with_cleanup_in_a_new_task` | 2.5 | 2.5 | 2.5 | 2.5 | 2.5 |
| `with_cleanup_outside_a_handler` | **> 26** | **> 26** | **> 26** | **> 26** | **> 26** |
| `with_cleanup_under_anext` | 2.5 | 2.5 | 2.5 | 2.5 | 2.5 |
| `with_finally_after_a_caught_cancellation` | 3.0 | 3.0 | 3.0 | 3.0 | 3.0 |
| `with_finally_after_a_read_of_the_loss` | 3.0 | 3.0 | 3.1 | 3.0 | 3.0 |
| `with_finally_after_several_reads_in_a_helper` | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 |
| `with_finally_in_a_child` | 3.0 | 3.0 | 3.0 | 3.0 | 3.0 |
| `with_finally_in_a_loop_that_ignores_the_loss` | 0.0 | 0.3 | 0.0 | 0.0 | 0.0 |
| `with_finally_in_a_retry_loop` | **> 26** | 2.0 | 20.1 | 20.1 | 20.0 |
| `with_finally_that_awaits_the_worker` | **> 26** | 0.3 | **> 26** | **> 26** | **> 26** |
| `with_handover_cleanup` | **> 26** | **> 26** | **> 26** | **> 26** | **> 26** |
| `with_short_cleanup` | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### Costs

- Two kinds of program remain worse off than in 0.5.0: a cleanup that lasts beyond `shutdown_timeout`, and one that blocks the loop for a tenth of the TTL between two reads of `stop_cause` and then awaits before it stops its workers.
- In Python 3.11, a loop around `wait_for` that checks no flag can miss a handover, as in 0.5.0.
- A campaign that discards its cancellation and ignores `stop_cause` works for 20 s, where the heuristics often stopped it after 2 s, and 0.5.0 never did.
- As in 0.5.0, the cancellation aborts a cleanup that `is_valid()` has started, and the first read of `stop_cause` after a pause can return `None`.

Tests: `test_lost_terms.py`, `test_loop_on_a_stop_flag_finishes_its_cleanup_at_every_step` and `test_discarded_cancellation_is_not_repeated_in_cleanup`. No case was deleted.
`lead_with_a_loop_that_reads_the_loss_elsewhere` now names its task as its worker before its first `await`, where a cancellation now reaches it. It still fails under the former rule.
