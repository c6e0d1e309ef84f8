# A lost asyncio campaign kept working after a library discarded its cancellation

An independent model-run test of the electors paused an instance whose campaigns retried a `TaskGroup` (before Python 3.13) or an aiohttp request.
Afterwards 8 of 8 elections had two working leaders, with no end. Both replace a cancellation that coincides with a timeout by another exception,
and the elector repeated only what [`wait_for` discards](python-discarded-cancellation.md).

Repeating unconditionally had already failed: it aborts cleanup before that stops its workers. Now a lost campaign, and each canceled task that it
awaits, is canceled every 2 s unless it is handling an exception or awaits a task that is. From `shutdown_timeout` after the loss, the elector logs
the campaign and cancels it regardless. A blocking campaign's task outlasts these cancellations until its thread returns.

Costs: after a loss, cleanup is canceled after 2 s outside an exception handler, and after `shutdown_timeout` inside one. asyncio has no public interface
for the tasks that a task awaits, so the client reads private attributes in every version. It finds the handled exception with `gc.get_referents`.

Open: a campaign that drains in `finally` for a handover is not canceled at the loss, but `shutdown_timeout` later. Canceling it at once could skip the
statement that stops its worker, and make a bounded overlap unbounded. `test_handover_cleanup_stops_at_a_loss` is a strict expected failure.

Tests: `test_lost_campaign_is_canceled_until_it_returns`, `test_children_of_lost_campaign_are_canceled_again_and_finish_a_long_cleanup` and
`test_handover_cleanup_is_canceled_at_shutdown_timeout_after_a_loss`.

The repetition every 2 s is [undone](python-lost-campaign-workers.md#the-present-rule). Only that from `shutdown_timeout` on remains.
