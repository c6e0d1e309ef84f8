# A lost asyncio campaign kept working after a library discarded its cancellation

An independent model-run test of the electors paused an instance whose campaigns retried a `TaskGroup` (before Python 3.13) or an aiohttp request.
Afterwards 8 of 8 elections had two working leaders, with no end. Both replace a cancellation that coincides with a timeout by another exception,
and the elector repeated only what [`wait_for` discards](python-discarded-cancellation.md).

Repeating unconditionally had already failed: it aborts cleanup before that stops its workers. So did repeating after 2 s unless the task was handling an
exception; [that entry](python-lost-campaign-workers.md) has the present rule. A blocking campaign's task outlasts these cancellations until its thread returns.

Costs: after a loss, cleanup outside an exception handler is canceled after `shutdown_timeout`. asyncio has no public interface
for the tasks that a task awaits, so the client reads private attributes in every version. It finds the handled exception with `gc.get_referents`.

Tests: `test_lost_campaign_is_canceled_until_it_returns`, `test_children_of_lost_campaign_are_canceled_again_and_finish_a_long_cleanup` and
`test_lost_terms.py`.
