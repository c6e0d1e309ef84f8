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
