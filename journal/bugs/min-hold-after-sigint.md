# A job that died of SIGINT ran twice despite `--min-hold`

An independent model-run test of the command line sent SIGINT to the job alone, and the lock was released at once. The watchdog reported every
death by SIGINT as Ctrl-C, in case its observer had not been ready, and the supervisor counted that as a signal to itself.

An interrupt now counts only if the command's group has the terminal. The command starts only after the observer is ready, so a SIGINT that the
observer did not get is not taken for Ctrl-C, and no longer reaches the calling script. SIGINT to the whole foreground group still counts as Ctrl-C.
There is no known cost.

Tests: `TestMinHoldDelaysTheReleaseHoweverTheCommandEnds` and `TestInterruptOfCommandAloneIsNotRelayed`.
