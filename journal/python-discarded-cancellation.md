# An asyncio campaign missed the loss of its term

An independent model-run test of the clients paused an instance whose campaigns used `asyncio.wait_for`. Afterwards 6 to 8 of 8 elections had two
working leaders, with no end.

The elector canceled each task once, and Python 3.11's `wait_for` discards a cancellation if its inner future is done. Once a grant has ended,
the elector now cancels the task every 0.5 s until it returns. That also tells work that drains after a handover.

A handover still cancels once. A second cancellation could end the wait for other tasks, and so release the election while they work.
A campaign that misses it keeps leading with a valid grant.

The cost is that cleanup after a loss is canceled if it takes more than 0.5 s.

Tests: `test_lost_campaign_is_canceled_until_it_returns`. `test_lost_campaign_overlaps_no_other_of_its_election` checks that a blocking campaign outlasts the cancellations.
