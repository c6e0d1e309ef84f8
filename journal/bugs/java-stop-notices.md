# Java leaders were told of a loss late, or never

An independent model-run test of the clients found two working leaders for 17 to 80 s, and grants whose `onEnd` never completed.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| The timers stop | `getStopCause` read only a field | It and `awaitStop` read the deadline. A loss replaces an earlier cause, and interrupts again | `campaignStopsWithoutTimers` |
| A campaign is stopped during a slow read of a `FileChannel` | `Thread.interrupt` waited for the read, under the client's mutex | The callback pool interrupts, unless the handler sees its cause first | `blockedInterruptionDelaysNoCall` |
| A transient `OutOfMemoryError` | A timer failed before it had scheduled the next | A watchdog thread ends all namespace sessions and reconnects | `errorInTimerEndsGrantsAndClientRecovers` |
| The thread limit | A completion whose thread could not start was dropped | The pool queues it | `futuresCompleteAtThreadLimit` |

Running a failed timer again was rejected: the error can end any update halfway, for example after the server's grant and before its delivery.

## Blocking stages in a mass loss

With 10,000 `onEnd` stages that all block, notices came after the next holder's grant. The timer thread started their threads one at a time.
The pool's workers now start them in parallel, so renewals no longer wait. The notices can still be late: a `CompletableFuture` runs
its stages on the thread that completes it, so each blocked stage needs a thread, and the JVM limits the rate of starts.
On three cores, 1,800 of the 10,000 were late, by up to 0.8 s.

Grants now end 0.3 ms earlier for each grant with an `onEnd` future, up to 30% of the validity (`manyEndNoticesMakeGrantsEndEarlier`). Such a process
survives correspondingly shorter outages. Starting the threads in advance was measured and rejected: 10,000 took 2.6 s and 640 MB, whether or not any stage
blocks, and waking them still took 360 ms.

Still open: the last of those stages starts seconds after `isValid` fails (`TestJavaReportsAMassLossOnTime`), and no lead time suffices for every count, or at the thread limit.

## Cost

Each client has one more thread. An error in the client's own work ends all of its grants.

**The margin at 10,000 stages is about zero.** On an idle machine with 32 cores, the original script failed three of four runs, before and after the change for campaign threads, with 591 to 2,266 notices late by up to 0.8 s.
The documents said that the reserved time covers 10,000, and now say about 7,000. The bug stays open.
