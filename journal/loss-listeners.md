# A loss goes to listeners on one thread

## Problem

Java and blocking Python woke one thread for each lost term, which takes unbounded time. They [compensated](bugs/mass-loss-of-campaign-threads.md) by ending every grant earlier, by up to 30% of the TTL.
That lost locks on slow links, and still failed at some count.

## Decision

Grants and electors take listeners that must not block, and one thread per client calls them all, as with Curator's `LeaderLatchListener`. The reserved time is deleted.

- **The application calls `finish` when its work has stopped.** Releasing when `onStop` returns was rejected: a listener that only sets a flag would hand its election over while it still works.
  A forgotten `finish` stalls a handover instead, which shows at once.
- **An exception in `onStop` ends the term like a revocation,** because the work may continue.
- **Threads are woken by a second thread, which runs no code of the application.** In Python it also reads the deadlines, so no waiting thread polls, and the quotas of polling threads are deleted.
  It pauses for 1 ms after 32 wakeups, and serves losses before handovers.
- **Java no longer interrupts a thread that is in `awaitStop`,** and starts further interrupting threads only after 10 ms without progress.

## Measurements

The table gives the seconds from the last notice to a successor's first grant, on three shared cores, one run each. The [timings](../docs/performance/clients.md#notices-of-a-mass-loss) have the listeners, Go and TypeScript.

| Threads | Terms | 0.6.0, with 3 s reserved | Now, with none |
|---|---|---|---|
| Python | 12,000 | 2.02 | 0.59 |
| Python | 20,000 | -2.79 | 0.34 |
| Java, `awaitStop` | 12,000 | 2.44 | 1.46 |
| Java, `awaitStop` | 20,000 | 1.83 | 1.34 |
| Java, interrupted | 12,000 | 2.00 | 1.37; -0.03 without the wait of 10 ms |
| Java, interrupted | 20,000 | Not run | -5.00; -3.02 without that wait |

A Python client whose elector lost 12,000 campaign threads at once also lost an unrelated lock with a TTL of 3 s in 0.6.0. It now kept that lock, with 1.06 s to spare.

A later [independent check](independent-check-of-clients-and-fences.md#java) fixed the late interruptions, and reserved time again for more than 2,000 `onEnd` futures.

## Costs

- Threads have less margin than the reserved time gave them. With 10,000 `onEnd` stages that all block, 1,503 started after the next grant, by up to 0.7 s. In 0.6.0 that margin was about zero.
- A Python client has one more thread, and a second for listeners. A Java client has one for listeners and one for handlers, each from its first use.

## What remains

Each blocked stage and each campaign needs a thread to be scheduled, and no client can bound that time. `Thread.interrupt` can also block on a `FileChannel`, which
[delays other interruptions at the thread limit](bugs/java-interruption-behind-stages.md). Listeners, `awaitStop` and `getStopCause` do not depend on it.

Tests: `TestMassLossIsReportedBeforeTheSuccessorsGrant`, `ListenerTest`, `test_listeners.py` and `test_stop_notices.py`.
