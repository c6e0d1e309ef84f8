# Open issues of the clients: what was tried

## Three killed supervisors, and descendants of another user

A fifth process that traces every descendant with `PTRACE_O_EXITKILL` was built into the supervisor, in about 60 lines. With it, `TestNewProcessGroupEndsWithAllOfItsSupervisors` passed all eight attempts. It was not kept:

| Command | Without the tracer | With it |
|---|---|---|
| A setuid `id -u`, as user 2 | 0 | 2, with no error. `sudo`, `sendmail` and `crontab` depend on that |
| A program built with AddressSanitizer | Runs | Fails at its exit |
| `strace true` | Runs | EPERM |
| `epoll_wait` while a child exits, with no SIGCHLD handler | Times out | Fails |
| A nested supervisor | Runs | Cannot trace its command |
| 2,000 process starts (two runs) | 1.9 and 2.0 s | 2.9 and 3.0 s |

Six of the supervisor's tests failed too, among them those of job control. Some of those may be faults of the prototype. The first and fourth rows are not: they silently change what a correct command does, on every run.

| Other mechanism | Why it was not built |
|---|---|
| A PID namespace | [Tried before](bugs/reaper-of-the-watchdog.md#still-open). The command cannot signal a daemon, and its PID files name other processes |
| A cgroup | `cgroup.kill` needs a surviving process, so it only moves the problem to a fourth. It would reach another user's processes, but only in a delegated cgroup |
| `PR_SET_NO_NEW_PRIVS` | It refuses `sudo`, and has the tracer's effect on every other setuid or setgid program |

## A task from a plain thread

The loop sees the same call from a thread that a term has used as from any other, and a pool's thread can be both in turn. Before Python 3.14, a new thread inherits no context either.
Canceling every such task would end the application's other work. Wrapping `Thread.start` and each executor would cover some cases by changing the whole process, and the thread's own work would still continue. Not built.

## A very short lease

A client sees only validities. A lease of 1.5 s and a `fast` lease whose renewals take 2 s both give validities near 1.5 s that keep advancing. Reserving less time for the first would do so for the second, whose notices then come too late.
The fix is the lease's duration in each response, which is a change of the protocol. Not built.

## A call in a green thread's signal handler

The handler runs on the stack of the hub or of the client's loop, so no response can be read until it returns. `release` could only return before it is durable, which its contract forbids.
The fix is a client on a system thread of its own under gevent and eventlet. Not built.

## Slow requests

A frame that takes 5 s looks the same whether one link is slow or all are. Waiting for it [lost locks](bugs/empty-events-delayed-a-failover.md) in the first case, and switching repeats it in the second.
The fix is a second connection for renewals, or requests that can be divided. Not built.

## `lockAtLeastFor`, and ignored signals

Both were reviewed again without a new idea. [No hold is both 14 minutes on a fast clock and under 15 on a right one](review-of-recovery-limits.md), and [Go's runtime hides the inherited dispositions](bugs/signals-that-miss-the-command.md).

## A mass loss with a low clock drift

All of the notices' time is [now reserved before the deadline](bugs/mass-loss-used-the-drift-margin.md), up to 30% of the validity. More would leave no time for renewals.
Sending the margin in each response would not help beyond that limit, nor when clocks really drift. The rest of the fix is to reject the terms and futures that do not fit,
which would lower the documented 20,000 Python terms to 10,500 under `fast`, and Java's 10,500 futures to 7,500. Not built.

## A load balancer that selects the same gateway

A client has one address, and the balancer decides. Keeping failed attempts open would raise the gateway's count, but its last client would need as many connections as a healthy gateway has.
A cut-off gateway could refuse connections, which helps only with a balancer that retries another. Not built.

## Thousands of `onEnd` futures at a change to `fast`

Their threads [start in advance](bugs/java-end-stages-started-too-slowly.md), so keeping the grants was considered. A `fast` lease leaves 1.82 s from the loss to the next grant.
With those threads waiting, the pool alone started 3,500 blocking tasks in 0.56 s on three CPUs of a shared machine. The 10,500 that the default TTL admits took 1.73 and 2.29 s in two runs, so some stages would be late. The grants still end.

## Notices on busy CPUs, and at the thread limit

20,000 Python notices took 2.85 s on shared CPUs. Covering that needs a reserve of 2.1 s of a `fast` lease, which is all that two renewal intervals leave, so any round trip would exceed it. Not built.
At the thread limit, a blocking stage needs a thread that was started before. One for every future would take the threads that the application needs. Not built.

## One holder with a TTL of 1 s, lost after a move

In one run of eight moves without an injected fault, the holder in the source's region lost its lock 2.2 s after the first move. The four holders in other regions kept theirs. The run kept no server logs, and the cause is unknown.
Twelve later runs lost none. In the last four, two of them beside six busy loops, at least 388 ms of validity remained.

| Pause in the source's region, after the same move | Least validity |
|---|---|
| Of a node that the holder does not use | 600 ms |
| Of its gateway, for 300 or 700 ms | 232 to 375 ms |
| Of all three nodes, for 500 ms | 229 ms |
| Of all three nodes, for 700 ms | That holder alone loses its lock |

So one gateway failover does not explain the loss. A stall of the region's nodes gives the same symptom, but nothing shows that one occurred.


## A long stop timeout in Go

`Session.Close` could renew during its delay. `Client.Close` ends within 2 s, so it would also need to reject a grant whose validity is too short, as the adapters do. Not attempted yet.

## An independent check of these arguments

A second model-run review accepted only that on `lockAtLeastFor` as a proof. The supervisors' is a trade-off, and a delegated cgroup is untried. The plain thread's holds only if threads are not wrapped, and the ignored signals' only for pure Go. Each of the others names a fix that was not built.

## Queued calls and renewals in Java

An independent model-run test on processes cut a busy client's region off for 7.8 s. The client lost its lock in 3 of 3 runs, and an idle one in the same process kept its own.
The reader handles responses in order, so a renewal's waits behind one for each caller. Samples showed the reader waking callers and the timer thread, and waiting for the mutex behind the callers.

| Prototype | 10,000 threads | 60,000 futures |
|---|---|---|
| Another thread wakes the callers of a large frame, and a call that fails schedules no retry | Lost in 2 runs | Lost in 1 run |
| In addition, callers first wait for a second mutex, as in Go | Lost in 1 run | Kept in 1 run, but no call completed for the next 4 s |

Neither was kept. The expected failure covers only the order at the mutex, so check a fix on processes too.
Untried: a bound on the unanswered calls that precede a renewal, and sending an outage's deferred cancellations in slices.
