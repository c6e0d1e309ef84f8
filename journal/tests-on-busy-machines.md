# A test that forbids elections, on a busy machine

`TestNoisyNeighbor` requires that no flood causes an election. With three copies of it, 24 spinning processes and 12 simulator threads on three cores, it failed in 4 of 6 runs.
Three failures were elections: the leader got no CPU for an election timeout, or handed over because its machine was slow. Both are correct. In the fourth, a gateway
redirected the watching client, which then read its 5,000 locks again.

| Option | Outcome |
|---|---|
| A longer election timeout | It would hide a flood that blocks the leader for less than that. |
| Excuse an election if the kernel reports run queue delay | A flood that burns the leader's cores would be excused too. |
| Raise the priority of the servers | The flooding client would then run only when they are idle, and build no queue. |
| Run the test alone, and raise the priority of its clients and servers alike | Chosen. It passed 5 of 5 runs beside 40 spinning processes and the simulator. |

Raising a priority needs root, so an unprivileged run on a starved machine can still fail. It logs that cause.

## Datagram tests

`TestRestartedPeerGetsANewSession` failed once in CI, under the race detector. Its log showed the receiver's first use of the link 7 s late. A saturated machine
sends no datagrams for at least 5 s, and by then the sender copies nothing until a probe is answered. The restarted peer could not answer: the test had stalled TCP before
that peer opened its own session. Marking the sender as saturated for 6 s reproduced the same log. Every datagram test depended on an idle machine in that way.
They now ignore the measured delay and wait for both sessions, and a new test sets the saturation itself.

## A lost Ctrl-C

Running twelve test packages at once on two cores failed a supervisor test: a script did not get the Ctrl-C that its command had handled. My first guess was that the observer
process had not started within the test's sleep of 1 s. With an explicit wait for it, 2 of 1,000 runs still failed beside eight spinning processes, so the fault was the product's. The kernel
had queued SIGINT for a thread that was not scheduled, and another thread ended the process. The observer now sends itself a higher signal and waits for that: 0 of 2,500.

## Ten packages at once on two cores

Five of 72 package runs failed, most of them built with the race detector.

| Failure | Cause | Change |
|---|---|---|
| `lock` outlived its lease under an outer `/proc`, twice | After the watchdog's death it probed all four million process IDs | It first probes the IDs that follow its own |
| An envelope never arrived | The test queued 8 MB, of which some expired after 3 s | It waits after each 19 envelopes |
| gRPC calls were rejected as unavailable, twice | In-process servers got no CPU for 3 s, so the rejection was right | `make test-race` runs two packages at a time. These tests still need some CPU every 3 s |
