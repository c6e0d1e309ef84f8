# Open issues of the `fast` policy: what was tried

None of these three is fixed, and none is shown to be impossible.

## An aborted move ends the secondary

A move gives local sessions the overrun, and the copy lacks them. Merely keeping the secondary gives two holders, which is the model's counterexample for `MOVE_ENDS_SECONDARY`.

A variant of `spec/secondary.pml` kept the secondary, and marked its copy as lacking local holders, from the move's request until the end of the abort's residual validity. A table that is activated with that mark renews its remote holders at once.
Until the mark ends, it grants no free lock, reports none as free, and does not move.

| Variant, with pending moves and a TTL of 2 ticks | Result |
|---|---|
| Two tokens, one secondary | No violation in 8.7 million states |
| One token, two secondaries | No violation in 7.4 million states |
| The marked table grants | A violation |
| The marked table reports a free lock | A violation |
| Two tokens and a completed move | Stopped after 25 s without a result |

So remote holders can be kept, but new grants still wait for the overrun. The code was not built. It needs the mark in the directory, and a replicated rule that stops every grant, offer, read, watch and listing of the marked table.
The model has one lock and no watches, so it does not cover most of those paths.

## The activation of a large copy

| One step with 300,000 remote sessions, in the thread's CPU time on a busy host | Before | Afterwards |
|---|---|---|
| One lock each | 70 ms | Not changed |
| 150,000 locks with a holder and a waiter | 288 ms in one run | 108 and 158 ms |

The second row exceeded the election timeout of 240 ms, because the sort of the contended locks looked up both names in a map for each comparison. That is fixed. The step still grows with the sessions.

Slices like those of pending tables do not fit. The passes go by slots, which differ between replicas, so a snapshot between two slices would differ too, and a replica that loads it could not continue.
Each pass would have to become an offset in the table's header (ages, notification counts), or go by names (offers). That was not built.

## The view of a large takeover

The delta for 32,768 namespaces has 2.4 MB, and its step took 52 ms of CPU time. Compressing it would satisfy the expected failure and save none of that time, so it was not done.
Applying parts of a view would delay the loss of a table, which the present rule forbids. The parts would have to be staged in the replicated state, and the directory sent to every server in parts too. That was not built.
