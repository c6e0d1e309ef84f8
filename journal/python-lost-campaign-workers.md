# The cleanup and the workers of a lost asyncio campaign outlive its term

Independent model-run tests of the electors found two working leaders, for 20 s or with no end. The elector [repeats a lost campaign's cancellation](python-cancellation-discarded-by-libraries.md)
every 2 s unless it is handling an exception, which misjudges both cleanup and work. And `stop_cause` reads the clock, so a campaign can start its cleanup before its first cancellation.

Two cases are fixed: the elector recognizes cleanup in a generator under `anext(generator, default)`, and a campaign that has read its loss gets a tenth of the TTL, at most 1 s. Two general fixes failed further independent tests, and are undone:

- **Marking** canceled a handover's cleanup at a loss, and every task that the campaign had started. A campaign that had read its loss got 2 s.
- **Sampling** repeated a cancellation before `shutdown_timeout` only at the `await` that had discarded it. The first read of a loss from `stop_cause` canceled the task and returned `None`.

The table gives the overlap with the successor, on real processes. A blank was not run.

| The campaign | 0.5.0 | Present rule | Marking | Sampling |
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
