# Python campaigns outlived their terms

An independent model-run test of the clients found three ways to get two working leaders from the manual's blocking elector: 500 campaigns
that compute (8 to 42 s, with no fault), a log handler that blocks, and a campaign that forks.

## Cause

`stop_cause`, `wait_for_stop` and `wait_until_ended` read state that only the client's thread set. That thread lost the interpreter lock
after each system call, called the application's log handlers, and does not exist in a child.

## Fix

- All three read the deadline, and the waits are bounded by it. Their wakeups have jitter, because thousands of threads share one deadline.
- A separate thread calls the log handlers, also for the errors of the event loop. Its queue has 16,384 records.
- A loss replaces `HandoverError` in `stop_cause`, so work that drains sees it.
- `stop_cause` sleeps while the client's thread is late. Otherwise busy campaigns would stop in time, but lose every term.

Go's contexts depend only on a runtime timer. In TypeScript, `signal.aborted` depended on the event loop, so work that awaited only
resolved promises never saw a loss. The signals of grants and terms now read the clock too (`test/client.test.ts`).

## Cost

The blocking client has one more timer, every 250 ms. Reading `stop_cause` can take up to 1 s in a starved process.

## Tests

`clients/python/tests/test_stop_notices.py`, and `test_forked_child_is_told_to_stop`.
