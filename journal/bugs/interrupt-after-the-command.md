# Ctrl-C is lost after a locked command has ended

An independent model-run test of the command line pressed Ctrl-C in a loop over `meridian lock A -- true`, and the script continued in 19 of 120 runs. Ctrl-Z was lost likewise. There are two causes:

- The command's empty group keeps the foreground until the watchdog and the reaper have exited, so nobody gets the signal.
- During `--min-hold` and the release, the script gets SIGINT, but `meridian lock` exits with the command's code, so bash continues.

No fix was built. The first cause needs terminal calls in the watchdog, between the command's exit and the kill of its descendants. The second needs `meridian lock` to die of SIGINT,
which reports a finished job as interrupted, so that a caller may repeat it.

Test: the expected failure `TestInterruptAfterTheCommandEndsTheCallingScript`, for the second cause.

**Fixed** once the command [stayed in its caller's process group](../command-supervision.md#the-command-stays-in-its-callers-process-group). That test now passes.
