# The cleanup and the workers of a lost asyncio campaign outlived its term

Two independent model-run tests of the electors found two working leaders, for 20 s or with no end:

| The campaign | Cause |
|---|---|
| Drained for a handover, and then lost its term | A task that handled any exception was exempt until `shutdown_timeout` |
| Worked inside `except OSError`, where aiohttp discarded the cancellation | The same |
| Read the loss from `stop_cause`, flushed, and then canceled its worker | `stop_cause` reads the clock, so the first cancellation came later, and aborted the flush |
| Caught `CancelledError` before its `finally`, or cleaned up in a generator under `anext(generator, default)` | The elector did not recognize that cleanup, and aborted it after 2 s |

No rule can tell all cleanup from work. Canceling less leaves work running, and canceling more skips the statement that stops a worker. So the elector
now stops the workers itself. A context variable marks each task that a campaign starts. They are canceled whenever a cancellation may have aborted
cleanup, and when the campaign still runs 2 s after its loss. That makes it safe to cancel a handover's cleanup at the loss. Only the handling of
`CancelledError` or a `MeridianError` is now exempt, and a campaign that has read the loss itself gets 2 s.

Canceling the workers after every loss was rejected: a library's shared task, started on first use, also carries the mark.

Costs: such a shared task is canceled in the cases above. An aborted cleanup that would have stopped a thread or a process does not, unless it has its own `finally`.

The other clients already report a loss during a handover: Java interrupts again, Go ends `leadership.Context()`, and TypeScript aborts `grant.signal`.
The manuals of the last two now say so.

Tests: `test_handover_cleanup_stops_at_a_loss`, and `clients/python/tests/test_lost_terms.py`.
