# Reports of a wrong queue order on a busy machine

**Found by** an independent model-run checker of recorded histories, on release 0.7.0 too. **The checker was wrong:** it excuses a passed waiter only after a fault that it has injected, and knows of no pause.

A build that logged each suspension with its cause ran that load in three regions, for 50 s in each row. Signals paused processes about once a second, unknown to the checker.

| Paused | Pairs of waiters | Out of order |
|---|---|---|
| Four random processes, for 80 ms | 470 | 0 |
| Three random servers, for 0.2 to 0.8 s | 422 | 0 |
| The clients, for 0.5 to 0.9 s | 392 | 5 |
| All servers, for 0.3 to 0.8 s | 378 | 2 |
| All servers and clients, for 0.3 to 0.8 s | 386 | 4 |
| None, with all processes on one CPU | 272 | 3 |

In all 14 cases, the owner had suspended the passed waiter at most 0.5 s earlier, after a probe had been unanswered for 440 to 761 ms. Each of them then returned to its queue.
That is the [documented rule](../../docs/concepts/queues.md#waiters-that-do-not-answer). The records of the original reports were not examined.

The leader [now allows for its own pause](paused-leader-suspended-a-live-waiter.md). A paused gateway or client looks the same as [a delay spike](delay-spikes-reorder-waiters.md).
