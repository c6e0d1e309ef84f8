# One lost event made a session repeat all of its waiters at once

This was left open by [the fix for false gaps](false-gaps-repeated-all-waiters.md). A change of leader shows a true gap to every session together, and 150,000 waiters were then sent in one burst, after each of several elections.

**Fix.** All four clients send 32 waiters, or a sixteenth of them, every 100 ms, and wait while the last slice is unanswered. A further gap appends to the list, so frequent gaps starve no waiter.

| Not built | Why |
|---|---|
| A fixed 32 per slice | A session with 10,000 waiters would learn of a lost grant up to 31 s late |
| The owner sends the lost events again | It would have to log them, and a renewal would have to carry the client's count |
| The same pacing on a new connection | A waiter that was suspended with the old connection would return later, and lose more turns. One redirect of 53 clients still repeated 53,000 waiters in 500 ms |

**Cost.** A session with more than 32 waiters finds a lost grant later: by up to 0.6 s with 200 waiters, and by 16 intervals or round trips from 512 on.

**Tests.** The scenario `waiters-after-lost-event`, which had 200 writes in 100 ms before, the vector `gaps.yaml` for all clients, and `TestGapsRepeatWaitersInSlicesAndStarveNone`.
