# A new process group outlived a killed watchdog

An independent model-run test of the known issues killed `meridian lock` and its watchdog just after the command had started a step under
`timeout`. The step wrote on under the next grant. If `meridian lock` had inherited a child, killing the watchdog alone sufficed.

The kernel kills only the groups that the watchdog has found by polling. `meridian lock` could not kill the rest, because it cannot tell the
command's orphans from an inherited child's. Both processes also had the command in their arguments, so one `pkill -9 -f job.sh` killed both.

The watchdog now has a parent of its own, the reaper, which adopts only the command's orphans and kills them all once the watchdog has ended.
The lock stays held until it has. The command reaches the watchdog through its pipe, so the arguments of neither name the command or the product.

Cost: one more process for each command, and its start.

Tests: `TestNewProcessGroupEndsWithKilledWatchdog` and `TestKillByCommandLineSparesWatchdogAndReaper`. The tests of the kernel's part now kill the reaper first.

## Still open

SIGKILL to all three processes within one scan of a group's creation leaves no process to act. `pkill -9 meridian` does not do that, with or without `-f`: the
reaper and the watchdog have the process name `exe`. Selecting by executable, as `pidof` does, matches all three.

Each kernel mechanism was tried on Linux 7.3, the first two as C prototypes and the third with `unshare`, as root and as an ordinary user. Each ended a `setsid` child when its
supervisor got SIGKILL, and each broke commands that work today. None was adopted.

| Mechanism | For every user | For an ordinary user too |
|---|---|---|
| `ptrace` with `PTRACE_O_EXITKILL` | `strace` fails with EPERM | A setuid program keeps the caller's user ID |
| A seccomp listener that holds `setpgid` and `setsid` until the group has a kill pipe | 80 to 182 of 2,000 `setpgid` calls failed with EINTR under a SIGCHLD handler without `SA_RESTART`. A nested listener fails with EBUSY | The same |
| A PID namespace | Process IDs differ from the host's, so a PID file names another process | The same, and root's files appear as `nobody`'s |

Two more were rejected by reasoning. `cgroup.kill` needs a surviving writer. A file lock that descendants inherit would delay only a successor on the same host.

Expected failure: `TestNewProcessGroupEndsWithAllOfItsSupervisors`.
