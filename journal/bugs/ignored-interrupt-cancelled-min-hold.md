# An ignored SIGINT cancelled `--min-hold`

An independent model-run test of signal handling pressed Ctrl-C in a script that had started `meridian lock --try --min-hold 6s A -- job &`.
The job ignored the signal and finished, but the lock was released at once, so a second instance ran the job again. The runs did not overlap.

`observeSignal` treated every SIGINT as a request to end, including one that the caller ignores and that is caught only to be forwarded. It now skips that signal, as the wait for the lock does.

Cost: if the caller ignores SIGINT, it does not cancel the wait even when the command handles it and exits. SIGTERM still does.

Test: `TestIgnoredInterruptDoesNotCancelMinHold`.
