# Process groups beyond the descriptor limit outlived their lock

An independent model-run test of `meridian lock` ran 30 steps under `timeout` with a limit of 64 descriptors, and killed `meridian lock`, its reaper and its
watchdog. Steps wrote under the next grant. A kill pipe takes two descriptors, and the watchdog skipped each group for which it had none.

When its descriptors run out, the watchdog now passes its kill pipes to a new child, a pipe holder. The parent-death signal ends the holder with the watchdog, and the
kernel then kills the groups. A holder exits once its groups have ended.

Rejected: ending a command that has too many groups, which would fail jobs without any fault.

Cost: one more process whenever the descriptors run out. With fewer than 20 free descriptors, `meridian lock` exits with 126.

Tests: `TestGroupsBeyondTheDescriptorLimitEndWithAllOfTheirSupervisors` and `TestPipeHoldersKillNoGroupAndExitAfterTheirTargets`.
