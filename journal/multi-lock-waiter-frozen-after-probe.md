# A multi-lock waiter that froze after one probe blocked a free lock

An independent model-run test of the [fix for dead waiters](dead-waiters-block-locks.md) froze a waiter after it had answered the probe for its reservation.
The next contender waited about 3 s, because each reservation was probed only once.

Each new contender now causes a probe if the waiter's session is stale. `TestEachContenderProbesAStaleReservation` shows it.

**Cost.** While contenders keep arriving, a live waiter answers up to four probes per second, and loses its position if it misses one.
