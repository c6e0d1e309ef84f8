# Thousands of campaign threads learned of a loss after their successors had started

The reserved time was [replaced by listeners](../loss-listeners.md).

An independent model-run test of the clients cut off electors that led 6,000 to 12,000 elections. Python's `wait_for_stop` and Java's `awaitStop` returned up to 4 and 6 s after the
next term had begun, later than in 0.5.0. `is_valid` and fences were correct.

**Cause.** All terms end at one deadline, 2.2 s before the next can start, and each thread needs 0.5 to 1 ms to resume. In Java, the threads also woke ever more often towards the deadline, and queued for the client's mutex.

**Fix.** Both reserve time, up to 30% of the TTL, [as for `onEnd`](java-stop-notices.md#blocking-stages-in-a-mass-loss): 1 ms for each waiting Python thread, and 0.3 ms for each Java term.
Java's waits now expire just after the deadline, and need no mutex once the loss is recorded.

The runs had two CPUs, which the server and the successor shared.

| Client and change | Elections | Late | By up to |
|---|---|---|---|
| Python, reserved time | 6,000 | 0 | |
| Java, later expiry | 12,000 | 11,500 | 10.5 s |
| Java, later expiry and no mutex | 12,000 | 11,576 | 6.9 s |
| Java, reserved time alone (two runs) | 6,000 | 37 and 2,678 | 0.1 and 1.6 s |
| Java, all three | 6,000 | 0, with 1.1 s to spare | |

**Cost.** Such a process survives outages that are shorter by the reserved time. If Java's timers have stopped, `awaitStop` returns up to a tenth of the TTL after the deadline.

**Open.** No reserved time suffices for every count. The asyncio elector stopped 12,000 campaigns within 1.1 s of the deadline.

Tests: `test_waiting_threads_make_a_grant_end_earlier` and `manyTermsMakeGrantsEndEarlier`. `test_mass_loss_ends_every_wait_on_time` is the expected failure.
A variant that modeled the resumptions by holding the interpreter lock was not deterministic on a loaded machine. Only the scenario above shows the gain of the two other Java changes.

## The same burst delays renewals

The same test revoked an elector's session with 12,000 blocking campaigns, and another session of that client lost its lock. One iteration of the event loop ends all terms, and their threads
then compete for the interpreter lock. This stays open, as `test_mass_loss_leaves_time_for_renewals`. Pacing a loss like a handover was rejected without a run: a paced close of 12,000 takes about 10 s,
during which the lost campaigns would work beside their successors.

## The reserved time ignores the round trip

An independent model-run test of the fix used a TTL of 3 s and a round trip of 1.6 s. A Python elector led only about 800 of 900 elections, a Java one 2,564 of 3,000, and on a busy machine both repeatedly lost all terms.
Release 0.5.0 keeps them all. The validity, less the round trip and the reserved time, was below TTL/5, so a grant counted as nearly expired. The default TTL needs a round trip of 5 s for that.

This stays open, as `test_reserved_time_leaves_room_for_a_slow_renewal`, which checks the Python client's arithmetic. Reserving only spare time was not tried. It would let lost campaigns work beside their successors again on such a link.
