# Intermittent failures of the unit tests

A search for intermittent failures repeated the packages that use real time, sockets or processes, in random order and on loaded CPUs.

## A zombie counted as a running command

`TestUnrenewedLeaseEndsGroupBeforeDeadline`, `TestStoppedSupervisorEndsGroupBeforeDeadline` and `TestStoppedSupervisorAndWatchdogEndGroupBeforeDeadline`
failed in 7 of 20 runs of their package, on three busy CPUs of a host with 950 processes.

The tests were wrong. They required that `kill(-group, 0)` fails within the TTL of 10 s, and that call succeeds for a zombie. The watchdog sends SIGKILL at 9 s,
then reads every process of the host to find other descendants, and only then reaps the group. In 43 measurements the group had exited after at most 9.06 s, and was reaped after up to 11.26 s.

The command now holds a FIFO open, and the tests require that it has no writer within the same 10 s. They still require that the group is reaped.
With SIGKILL moved to 0.5 s after the deadline, all three fail.
