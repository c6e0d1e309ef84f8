# False gaps made clients repeat all of their waiters

An independent model-run test at the limits let 30,000 sessions with 300,000 locks die in 10 s. Each lock had a waiter, in one of 31 remote sessions.
The group logged 1.0 to 1.2 million requests under `fast`, and 1.3 to 3.7 million under every policy on the slow link.

**Cause.** A client that sees a gap in a session's notification counts repeats all of its waiters, here 10,000. The owner showed gaps although nothing was lost:

| False gap | Fix |
|---|---|
| Offers and renewals reported counts that included the grants which still waited for the secondary | The leader numbers events as it sends them. The visible count is the replicated one less the session's delayed events |
| A renewal's answer uses the control lane, and overtook events on the data lane | It omits the count for 3 s after an event, if the session has more than 8 waiters |
| A suspension was announced by a gap, on purpose | Its event names the acquisition and has the count |
| An offer that its own command withdrew had a count, but no event | It has one |

All of that is in the owner, so it also helps the clients of 0.7.0, and no stored format changes.
Sending a session's events in their original order was not built: an offer would wait for the secondary, and its 440 ms would pass meanwhile.

The answer to a suspension follows the late answer to the offer, and looked like a shorter round trip. A first version ignored one answer.
That doubled the turns which a slow waiter missed if it sent no such answer, so the leader now measures both.

| On 4 CPUs, with 22 servers | Locks | Logged requests | Elections | Live holders lost |
|---|---|---|---|---|
| `fast` | 150,000 | 83,028 | 0 | 0 |
| `fast` on the slow link, three runs | 100,000 | 112,627, 124,312, 155,374 | 2, 1, 1 | 20, 20, 14 |

**[Fixed later](mass-expiry-after-a-stall-replaced-the-leader.md).** In the two slow runs whose logs were read, the leader was replaced at the end of the second stall, and the local holders' validity ended before its successor renewed them.
In the run that measured it, the four CPUs had no idle time then, and the leader's role used 2.5 s of CPU in 18 s. The scenario is meant for 7 CPUs.
A gateway's poll for gRPC and HTTP calls can still overtake an event, and then repeats the open calls of that session.

**Cost.** A session with more than 8 waiters learns up to 3 s later that its last event was lost, unless its leader or its connection changed.

**Tests.** `notification_counts_test.go` in `lockstate` follows a client's rule, and counts its gaps. Five of its six tests failed before.
