# An asyncio campaign missed the loss of its term

An independent model-run test of the clients paused an instance whose campaigns used `asyncio.wait_for`. Afterwards 6 to 8 of 8 elections had two
working leaders, with no end. The elector canceled each task once, and Python 3.11's `wait_for` discards a cancellation if its inner future is done.

The first fix canceled a lost campaign every 0.5 s until it returned. A second independent test showed that this aborts a `finally` that drains for 1 s
before it stops its worker, which again left two working leaders.

Now a campaign receives exactly one cancellation, for a handover too. In Python 3.11 the elector notes the `wait_for` in which the task is suspended, and
cancels again only if that call has returned its inner future's outcome. It does the same for the tasks that the canceled campaign cancels and then awaits.
A task that the application cancels without awaiting it is not covered. [A later fix](python-cancellation-discarded-by-libraries.md) covers other libraries.

The cost is that in 3.11 the client reads private attributes of asyncio, and runs a callback after each step of a campaign's cleanup.

Tests: `test_lost_campaign_stops_in_wait_for_and_finishes_its_cleanup` and `test_work_is_canceled_exactly_once_at_every_step`.

Before `shutdown_timeout`, this repetition is [undone](python-lost-campaign-workers.md#python-311s-wait_for), because it aborted cleanup.
