# A pager after `meridian lock` stops the job

An independent model-run test of the command line ran `meridian lock A -- COMMAND | PAGER`, where the command reads a password from the terminal. That gives the command's group
the foreground. The pager's next read sends SIGTTIN to its own group, which includes the supervisor. Renewals stop, and the watchdog ends the command before the deadline,
unless the operator types `fg`. There is no second holder.

| Option | Result |
|---|---|
| Catch SIGTTIN, take the foreground back and send SIGCONT | Tried. The signal also stops a calling script, and the shell reported a stopped job in 2 of 5 runs. In that race the supervisor could also take the terminal from the shell |
| Ignore SIGTTIN in the supervisor | Not built. The pager stays stopped, so a command that fills the pipe would hold its lock indefinitely |
| Run the command in the supervisor's group | Not built. The watchdog and the kernel end the command by its group |

Test: the expected failure `TestPagerReadsTheTerminalAfterALockedCommand`.

**Fixed** once the command [stayed in its caller's process group](../command-supervision.md#the-command-stays-in-its-callers-process-group). That test now passes.
