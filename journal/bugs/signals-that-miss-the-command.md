# Ctrl-Z in a pipeline, and ignored signals, miss a locked command (open)

**Found by** a model-run review of the supervisor. Both were reproduced with real processes. Mutual exclusion is unaffected.

| Symptom | Cause | Why it is open | Expected failure |
|---|---|---|---|
| After Ctrl-Z in `meridian lock A -- COMMAND \| cat`, the command runs until the watchdog terminates it | The terminal stops its foreground group, which has the supervisor but not the command | To forward SIGTSTP, the supervisor must catch it and then stop itself. SIGSTOP would also stop it in an orphaned group, where nothing resumes it. Giving the command the foreground would stop a pager. Neither was built | `TestSuspendedPipelineStopsItsLockedCommand` |
| The command dies of a SIGTERM, SIGQUIT or SIGPIPE that its caller ignores | Go's runtime installs its handlers before `main`, and keeps an ignored disposition only for SIGHUP and SIGINT | No public interface reports the earlier disposition, and the static binary has no C code that could run first | `TestLockedCommandInheritsIgnoredSignals` |

**The first was fixed** once the command [stayed in its caller's process group](../command-supervision.md#the-command-stays-in-its-callers-process-group). That test now passes.
