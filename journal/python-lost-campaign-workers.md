# The cleanup and the workers of a lost asyncio campaign outlived its term

Two independent model-run tests of the electors found two working leaders, for 20 s or with no end:

| The campaign | Cause | Fix |
|---|---|---|
| Worked inside `except OSError`, where aiohttp discarded the cancellation | A task that handled any exception was exempt until `shutdown_timeout` | Only `CancelledError` and `MeridianError` indicate cleanup |
| Read the loss from `stop_cause`, flushed, and then canceled its worker | `stop_cause` reads the clock, so the first cancellation came later, and aborted the flush | That read cancels the task and returns `None`, so the cancellation comes first, as in 0.5.0 |
| Caught `CancelledError` before its `finally`, or cleaned up in a generator under `anext(generator, default)` | The elector did not recognize that cleanup, and aborted it after 2 s | Before `shutdown_timeout`, a task is canceled again only at the `await` where it was first canceled |

## A failed attempt

The elector canceled a handover's cleanup at a loss, and compensated by canceling every task that the campaign had started, which a context variable marked.
It gave 2 s to a campaign that had read its loss. A third independent model-run test found that worse than 0.5.0 in four ways:

- An aborted cleanup never stopped its threads, timers and listeners.
- A connection pool that opened on first use had the mark, so one split broke it permanently.
- With a TTL below 9 s, those 2 s ended after the next term had started.
- Where threads inherit contexts, unrelated calls of the blocking client had the mark, and failed.

That is undone. The elector now repeats only a cancellation that a task has already received, and never aborts cleanup that it recognizes, even after `shutdown_timeout`.

## Open

Cleanup can work beside the successor for as long as it takes, as in 0.5.0 (`test_handover_cleanup_stops_at_a_loss`). A task that discards its cancellation and
continues elsewhere looks like cleanup, and has until `shutdown_timeout` (`test_other_work_after_a_discarded_cancellation_stops`). Both tests are strict expected failures.
No rule can tell the statement that writes from the one that stops a writer, and skipping the second makes a bounded overlap unbounded.

Cost: the campaign's own task can run one more iteration of `while not campaign.stop_cause`. `leadership.is_valid()` has no such delay.

The other clients report a loss during a handover: Java interrupts again, Go ends `leadership.Context()`, and TypeScript aborts `grant.signal`.

Tests: `clients/python/tests/test_lost_terms.py`.
