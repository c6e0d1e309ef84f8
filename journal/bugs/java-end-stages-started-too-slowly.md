# Java's `onEnd` stages were late below their limit

- **Found by** a rerun of an independent model-run test of a mass loss: 10,000 grants with the default TTL, whose stages block for 5 s.
- **Symptom.** In two of two runs, 1,311 and 3,172 stages started after the next holder's grant, by up to 1.4 s.
- **Cause.** The [limit](java-accepted-too-many-end-stages.md) and the reserved time assume 0.4 ms for a thread start. 10,000 starts cost 0.55 ms of CPU time each on JDK 17,
  and took 1 to 1.9 ms each on six shared CPUs. The loss leaves 5.2 s.
- **Fix.** A loss needs at most 100 starts for each second of validity, which allows 2.2 ms for each without the reserved time. `onEnd` starts the threads of further futures at once, and they stay idle.
  If such a start fails, the idle threads end and the process keeps none, because the application needs them.
- **Result.** On the same shared CPUs, the pool started 10,000 blocking tasks within 2.3 to 4.1 s, instead of 10.2 s. In the test, the last stage preceded the grant by 2.4 s.
  One run beside four other tests and a build was still 0.5 s late: the queue wakes its workers one after another, and each then waits for a CPU.
- **Rejected.** A `LinkedTransferQueue` woke 9,000 workers in 0.3 s instead of 1.1 s. But its `size` takes linear time, and its wakeups would run on the thread that renews.
  A lower limit would reject programs whose stages do not block.
- **Cost.** Beyond 1,000 pending futures at the default TTL, each `onEnd` takes a thread start and about 64 KiB, even if its stage never blocks. [An earlier entry](java-stop-notices.md) rejected that cost.
- **Test.** `massLossNeedsBoundedNumberOfThreadStarts`.
