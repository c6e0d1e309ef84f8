# `meridian lock` reported a command that it had not started as terminated

**Found by** an independent model-run test of the command line, which started jobs in the last 3 s of an isolated region's lease. Release 0.5.0 has the bug too.

**Symptom.** Those jobs never ran, despite `--wait-for-availability`. They exited with 76, and said that the command was terminated.

**Cause.** The watchdog starts nothing with less than a quarter of the TTL left, and had one outcome for a loss before and after the start.

**Fix.** It reports whether it has let the launcher execute the command. If not, `lock` and `elect` say so, and with `--wait-for-availability` they acquire again within `--timeout`.

**Tests.** `TestLossBeforeTheStartOfTheCommand`. `TestExpiredSessionEndsHolder` now expires its session only after the command has started, and checks that such a command is not repeated.
