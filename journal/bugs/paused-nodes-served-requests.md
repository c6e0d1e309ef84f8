# A paused node still served requests

`TestAgent/FrozenGateway` failed on a busy machine: a read succeeded while each node was paused in turn, yet the agent never changed its gateway.
The agent logs every connection that it uses, including an activated standby, so no log line was missing.
The leader also kept its term through its own pause.

`devcluster.Cluster.Pause`, which `meridian dev pause` calls, returned as soon as it had sent SIGSTOP. Linux wakes one thread to handle the signal,
and the others run until that one is scheduled. The agent's gateway could answer the read in that interval.

`Pause` now waits until the kernel reports that every thread has stopped. So does the SIGSTOP that the end-to-end tests send to a command.
`TestAgent/FrozenGateway` is unchanged: a stopped gateway cannot answer, so the agent must reconnect.

With nine busy loops on three CPUs, 100 reads were each sent just after a pause of the whole region. Before the change 4 were answered, and after it none.

A blocking `waitid` was rejected, because it would not return after a concurrent resume. `Pause` polls every millisecond instead.

Test: `TestPauseReturnsAfterEveryThreadHasStopped`.
