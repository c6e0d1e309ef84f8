# A server that was started through a symbolic link changed its process name

An independent model-run test of the [timer slack](../timer-slack.md) started `meridian server` through a link to `meridian-0.8.0`. The server executes its resolved path once more,
so the process took that name, and monitoring by name no longer found it. The first program now passes its name to the second, which sets it again. `TestRestartKeepsTheProcessNameOfASymbolicLink` shows it.
