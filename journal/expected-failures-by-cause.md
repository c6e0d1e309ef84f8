# Expected failures that match their cause

**Problem.** `ExpectFailure` took one boolean, so any failure passed as the known issue. When the default recovery changed, the test of a reboot with one replica down kept
"failing as expected", although the group now waited where it had discarded its locks.

**Options.**

| Option | Verdict |
|---|---|
| A control run without the trigger in every test | Doubles the time, and on processes adds an assertion on time that a busy machine can fail. Kept where it is deterministic |
| The warnings of `status` as the cause | The simulator builds a report only while every role is reachable |
| **An error that describes what was observed, and a pattern** | Chosen. A simulated failure lists the recoveries, unregistered histories, stalled members and changing terms of that instant, and the servers' warnings |

A pattern is only as exact as the description. Those of the two tests of overload on processes, and of the returning region, name the symptom, because nothing observable separates their causes.

## Reports that got no page

These verdicts come from reading.

| Report | Why |
|---|---|
| A JVM `Error` in a call that changes state ends all grants of that client | The state may be incomplete, so ending the grants with notice is the safe answer |
| A panic, a kill or a blocked pipe loses queued log records | No promise covers the log, and writing it synchronously hung the replicas. The audit log is synced |
| A node of 0.5.0 that was never reached directly is not rejected | No upgrade from that release is supported |
| `node replace` cannot finish through only the old node's endpoints | It ends with an error that says to repeat it with other endpoints |
| A client that falls back from its agent under another identity loses its locks | No identity may renew another's session |
| A `Cancel` that names no lock of its acquisition ends nothing | It may follow a rejected reuse of the ID, while the first grant is in use |
| A flood at the UDP port costs other clients 100 ms | They then use TCP, and no request fails. The kernel drops the datagrams before their senders are known |

## Open, without a test

The test of overload covers a neighbor's latency, but not the goodput of 52 to 67%. Ten times the peak has more rejections than in 0.5.0, and a killed gateway causes about three connections for each of its clients.
Each needs a load that CI cannot generate steadily, and the simulator does not model those costs.

The loss of local `fast` holders in a [mass expiry](mass-expiry.md) on a slow link with saturated CPUs has no test either.
A lost event repeats all of a session's waiters, but a simulated leader change, by a transfer or a kill, did not.
