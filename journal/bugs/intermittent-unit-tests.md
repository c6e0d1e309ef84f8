# Intermittent failures of the unit tests

A search for intermittent failures repeated the packages that use real time, sockets or processes, in random order and on loaded CPUs.

## A zombie counted as a running command

`TestUnrenewedLeaseEndsGroupBeforeDeadline`, `TestStoppedSupervisorEndsGroupBeforeDeadline` and `TestStoppedSupervisorAndWatchdogEndGroupBeforeDeadline`
failed in 7 of 20 runs of their package, on three busy CPUs of a host with 950 processes.

The tests were wrong. They required that `kill(-group, 0)` fails within the TTL of 10 s, and that call succeeds for a zombie. The watchdog sends SIGKILL at 9 s,
then reads every process of the host to find other descendants, and only then reaps the group. In 43 measurements the group had exited after at most 9.06 s, and was reaped after up to 11.26 s.

The command now holds a FIFO open, and the tests require that it has no writer within the same 10 s. They still require that the group is reaped.
With SIGKILL moved to 0.5 s after the deadline, all three fail.

## A repetition that could not succeed

`TestDatagramsBypassStalledTCPWithoutDuplicates` failed in 1 of 33 runs: the envelope of the bulk lane did not arrive in 60 s, although the test repeated it every 3 s.

The test was wrong. On a link without loss, copies are sent only for 1 s after a late acknowledgement on the control or data lane. The bulk lane's own acknowledgements
do not count, by design. The test relied on reaching that lane within this second, and its repetitions used only that lane. A sleep of 1.2 s before the bulk lane reproduced the failure.

Each repetition now includes a control envelope. With the same sleep, the test passed 10 of 10 runs. Its assertions are unchanged.

## Failures that need a starved machine

These occurred only with more than ten runnable threads for each CPU, and their tests are unchanged.

| Failure | Cause |
|---|---|
| HTTP calls were rejected as unavailable | In-process servers had no leader for 3 s |
| The waiter of `TestOwnerWaitsForTheHighestClockDrift` was removed from the queue | Probably a probe that it did not answer within 440 ms. Pauses of 500 ms did not reproduce it in 18 runs |
| `lock` lost its lease in the race build | Its processes took several seconds to start |
| `TestExpiredSessionEndsHolder` got the warning that a process has survived SIGKILL | The timer of that warning, 1 s, included the scan of the host's processes. [It no longer does](false-sigkill-warning.md) |
| `TestIdleConnectionsExcludeNoPeer` timed out | Its 4,097 connections took more than 14 s, against 1.2 s at best |
| `TestLatencySpikeLosesNothing` lost an envelope | It counts its spike in sleeps of 10 ms, so the spike lasted several times the intended 2 s |
