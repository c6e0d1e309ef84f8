# A command that sends SIGINT to its own process group interrupts the calling script

An independent model-run test of signal handling ran `meridian lock A -- timeout -s INT 0.5 sleep 3; next_step` in a dash script in a terminal, and pressed no key.
The script died. Without `meridian lock`, it gets exit code 124 and continues. Release 0.5.0 has the bug too. Mutual exclusion is unaffected.

The cause, from reading the code: `timeout` signals its whole process group, and `relayInterrupt` cannot distinguish that from Ctrl-C, so it sends SIGINT to the caller's group.

The observer would have to read `si_code`, which `os/signal` does not expose. `signalfd` needs the signal blocked in every thread, and Go's runtime unblocks SIGINT and SIGQUIT in each thread that it starts (`blockableSig`).
So a fix needs an observer that is not written in Go, and none was built.

Expected failure: `TestInterruptFromTheCommandDoesNotReachTheCallingScript`.

**Fixed** once the command [stayed in its caller's process group](../command-supervision.md#the-command-stays-in-its-callers-process-group). That test now passes.
