# Ending a command before its lock's deadline

## Problem

`meridian lock -- COMMAND` runs a program that knows nothing about leases. If it still runs when the lock is granted
again, there are two holders. Signaling it when the grant's context ends is too late for a grace period, since that
context ends at the deadline. It also does nothing when `meridian lock` is itself killed or stopped, which is exactly
when renewals stop.

## Who enforces the deadline

The first four options were reasoned about and not built.

| Option | Defect |
|---|---|
| Timers in `meridian lock` | SIGKILL or SIGSTOP disables them along with the renewals |
| `PR_SET_PDEATHSIG` alone | Linux only; reaches one process, not its children; does nothing for SIGSTOP |
| A sibling watchdog that is told the process group | The command is unguarded between its start and that message |
| A watchdog that leads the group, which the command joins | A signal to the group also stops the watchdog. A supervisor that is paused before the fork starts the command after the watchdog has fired |
| **A watchdog that is the command's parent** (chosen) | One more process start, and job control has to be relayed |

The watchdog gets absolute deadlines on the boot-time clock, so a message that waits in the pipe cannot extend one. It
is the only process with deadline logic: a stopped supervisor looks like failed renewals, and a dead one closes the
pipe, which is also how loss is reported. It polls every 20 ms, because Go timers omit time in suspend.

The supervisor does not signal the group on loss, because after a long stop its copy of the group ID may have been
reused. It sends the watchdog SIGCONT on each poll, and kills the group itself only if the watchdog dies.

## Margins

Renewals are sent every TTL/5. SIGTERM at TTL/4 before the deadline lets a reply take 5.5 s at the default TTL, which
covers a 2 s spike in both directions on a 250 ms link. SIGKILL at TTL/10 leaves the command 1.5 s to clean up and the
kernel 1 s. This is arithmetic; no other margins were tried. SIGTERM is final even if a renewal follows, because the
exit code of a command that was told to stop no longer says whether its work is complete.

Measured with `go test -v ./internal/supervisor`: one run on a shared 32-core machine, a 10 s TTL, and a shell and a
background child that both survive SIGTERM.

| Fault | Process group gone after |
|---|---|
| Renewals stop | 9.02 s |
| Supervisor gets SIGSTOP | 9.00 s |
| Lease lost, supervisor gets SIGKILL, or watchdog gets SIGKILL | 3 to 6 ms |

## What failed

- Seven of the first 15 tests failed. The main cause: only the supervisor was a subreaper, so killed background
  children became its zombies. A zombie counts as a group member for `kill(-group, 0)`, so the watchdog waited for the
  group while the supervisor waited for the watchdog. Both are subreapers now.
- A process group does not contain every descendant: `timeout` and shells with job control create their own. On Linux
  the watchdog also kills the orphans that it adopts. The first version listed them from `/proc/self/task/*/children`,
  on the wrong guess that every kernel has that file. The test machine's did not, and the list was silently empty. It
  now scans `/proc` and identifies its children with `wait4(WNOHANG)`.

## Limits

A daemon in its own session and a process of another user are not killed. If supervisor and watchdog are killed
together, only the command's first process ends, and only on Linux. A paused machine or a blocked `execve` pauses the
watchdog too. Only the fencing token covers these. The Darwin code compiles but has not been run.

## Descendants that outlive both processes

With SIGKILL to the supervisor and the watchdog together, the parent-death signal ended only the command, and its children ran
beside the next holder. A foreground job that calls `setsid`, as `runuser` does, was spared on purpose as a daemon.

| Option | Result |
|---|---|
| PID namespace | Exact, but without privilege it needs a user namespace, which breaks `sudo` and changes file owners and process IDs. See [the prototypes](bugs/reaper-of-the-watchdog.md#still-open) |
| `ptrace` with `PTRACE_O_EXITKILL` | Exact, but disables setuid programs and debuggers. The same |
| `cgroup.kill` | Needs a delegated cgroup, and a surviving process to write it. Not built |
| A pipe with `O_ASYNC`, `F_SETOWN` and `F_SETSIG` = SIGKILL | Chosen. The kernel kills one process group when the watchdog's descriptors close. The command sees nothing |

The pipe covers one group, so the watchdog scans `/proc` for new ones. I guessed 0.5 ms per scan, and measured 1.9 ms with 582
processes on a busy 32-core virtual machine. The interval therefore grows with the cost, to hold the scan near 2% of a core. A group
that is younger than one interval at a double kill survives. A POSIX timer with SIGCONT covers a double SIGSTOP.

## Ctrl-C

The command's group owns the terminal, so the calling script never got SIGINT. bash also stops only if its child dies of the signal.
Relaying on the command's exit status alone misses a command that handles SIGINT, so an observer process in the group reports it.

The first observer was `/bin/sh` with `SysProcAttr.Pgid`. Within eight runs of the terminal tests, SIGTTIN stopped it between `vfork`
and `exec`, and the watchdog hung with it. The observer now joins the group after its `exec`; 150 runs then passed.

## Descendants that `/proc` omits

Under `hidepid`, `/proc` omits a non-dumpable process, even one of the same user. In a PID namespace with its parent's `/proc`, every
ID names another process. In both cases a `setsid` worker survived, and wrote beside the next holder.

| Option | Result |
|---|---|
| Always refuse to start | Safe, but `ProtectProc=invisible` is a common systemd setting. Kept only for kernels before 6.13 |
| Translate IDs with `NSpid` | Covers only the second case. Not built |
| Find children with `waitid` | Works on every kernel, but not for grandchildren, so it misses a worker when both processes are killed. Not built |
| Probe the IDs allocated since the last scan with `PIDFD_GET_INFO` | Chosen. It gives the parent of any process, and `/proc/loadavg` gives the last allocated ID |

The watchdog does not parse mount options, because a capability or a group exempts a process from `hidepid`. The supervisor is
non-dumpable while the watchdog starts, and the watchdog checks whether it can see it. If a child remains that no scan finds, whatever
hides it, the process probes every ID.

## Minimum hold time

`--min-hold` took an exit code of 128 or more to mean that the user had interrupted the job, but git exits with 128 and ssh with 255. Testing
for a real signal would still run a job twice after an out-of-memory kill. The wait now depends only on the signals that `meridian lock` received.

## The command stays in its caller's process group

The command's own group needed an imitation of job control: passing the foreground, relaying stops, and an observer process for Ctrl-C. Five known issues came from it.
With a controlling terminal, the command now joins the supervisor's group, and that code is gone. The reaper and the watchdog keep their own groups, so Ctrl-Z stops neither.

| Need | Without a terminal | With one |
|---|---|---|
| SIGTERM and forwarded signals | The command's group | Each descendant in the shared group, and the group that the command may have created |
| SIGKILL, and the wait for it | The group, and a scan until the watchdog has no child | The same scan |
| All three processes are killed | A kill pipe for the group | A kill pipe for each process, from the next scan on |
| macOS | The group | New members of the shared group that descend from the watchdog or from an orphan. It has not been run |

On macOS, covering only the command's own process would have been less code, but would have let its children outlive the lock.

**Ctrl-C reaches both processes.** Forwarding it would deliver it twice, and many programs skip their cleanup at a second SIGINT. Go does not report a signal's sender.

| Option | Result |
|---|---|
| In the foreground, take SIGINT and SIGQUIT for the keyboard's | Built first. A test runner in a terminal that sends its child SIGINT then waited forever, although 0.6.0 promises forwarding. `kill %1` arrived twice |
| Read the sender with `signalfd` | Go unblocks SIGINT in each new thread |
| Ask an idle process in the group whether it got that signal within 1 s | Chosen. It costs one process, only in a terminal, and covers every signal. If it fails, a signal is duplicated |

Unlike the earlier observer, that witness relays nothing. A command that has left the group, as `timeout` does, gets every signal forwarded.

**Dying of SIGINT.** Doing so after any SIGINT would end a script whose `psql` handled one an hour earlier. It applies only if the command died of it, or if it arrived after the command.

**A changed test.** `TestInteractiveCommandSuspendsResumesAndIsInterrupted` failed in 2 of 5 runs under load: it typed as soon as the shell reported the stop, and the command's pending read
took one byte before the kernel stopped it. A shell waits only for its own child, so any wrapper has that window. The test now also waits until the command has stopped.
