# A multi-lock waiter that froze after one probe blocked a free lock

An independent model-run test of the [fix for dead waiters](dead-waiters-block-locks.md) froze a waiter after it had answered the probe for its reservation.
The next contender waited about 3 s, because each reservation was probed only once.

Each new contender now causes a probe if the waiter's session is stale. `TestEachContenderProbesAStaleReservation` shows it.

Two leads from reading that change then held on real processes.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Tries of a free lock failed for 3.9 s behind a frozen waiter; now for 0.46 s | Only a queued contender caused a probe | A rejected try causes one too | `TestTryProbesAStaleReservation` |
| With a spike of 2 s every 6 s, a live waiter got nothing in 70 s; now it is granted after 17 s | Each spike made it miss a probe, and a multi-lock acquisition queues again at the end | The acquisition that follows a missed probe is not probed before its grant | `TestSlowMultiLockWaiterLosesItsPositionOnlyOnce` |

**Cost.** While contenders keep arriving, a live waiter answers up to four probes per second, and loses its position if it misses one.
If it freezes after that, it blocks a free lock for half of its TTL. The exemption now covers [the whole session](two-multi-lock-waiters-starve.md).
