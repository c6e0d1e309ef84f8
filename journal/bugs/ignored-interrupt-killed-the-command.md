# Ctrl-C killed a command whose caller ignored SIGINT

An independent model-run test of the command line pressed Ctrl-C after `trap '' INT; meridian lock A -- step`, and in a script that had started `meridian lock` with `&`.
Both commands died halfway. The supervisor catches SIGINT to forward it, and `execve` resets a caught signal to its default action.

The command now inherits an ignored SIGINT, which does not end the wait for the lock either. Leaving it uncaught, like SIGHUP, would be simpler, but a command that installs
its own handler would no longer get it.

Cost: `kill -INT $!` in a script no longer ends a command without a handler, as without `meridian lock`. Other ignored signals, such as SIGQUIT and SIGPIPE, are still reset:
Go's runtime installs its handlers before `main`, and `signal.Ignored` then reports false.

Tests: `TestCommandInheritsIgnoredInterrupt`, `TestIgnoredInterruptDoesNotEndWaitForLock` and, for the handler, `TestIgnoredInterruptIsForwarded`.
