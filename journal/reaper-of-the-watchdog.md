# A new process group outlived a killed watchdog

An independent model-run test of the known issues killed `meridian lock` and its watchdog just after the command had started a step under
`timeout`. The step wrote on under the next grant. If `meridian lock` had inherited a child, killing the watchdog alone sufficed.

The kernel kills only the groups that the watchdog has found by polling. `meridian lock` could not kill the rest, because it cannot tell the
command's orphans from an inherited child's. Both processes also had the command in their arguments, so one `pkill -9 -f job.sh` killed both.

The watchdog now has a parent of its own, the reaper, which adopts only the command's orphans and kills them all once the watchdog has ended.
The lock stays held until it has. The command reaches the watchdog through its pipe, so the arguments of neither name the command or the product.

Cost: one more process for each command, and its start.

Still open: SIGKILL to all three processes within one scan of a group's creation. No process is then left to act, and each kernel mechanism that
needs none changes the command: see [the alternatives](command-supervision.md). A seccomp filter that holds `setpgid` and `setsid` until the group is
registered would be exact, but needs `no_new_privs`, which breaks `sudo`. It was not built.

Tests: `TestNewProcessGroupEndsWithKilledWatchdog` and `TestKillByCommandLineSparesWatchdogAndReaper`. The tests of the kernel's part now kill the reaper first.
