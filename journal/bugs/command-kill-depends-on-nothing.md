# The command of `meridian lock` worked under the next grant

An independent model-run test of leads from reading the code showed four ways.

| Trigger | Cause | Fix |
|---|---|---|
| 100 busy steps under `timeout`, among 3,000 processes: up to 10 s late | The kill first read all of `/proc`, in competition with its targets | The watchdog first closes its kill pipes, then scans only new processes, and then all. Its first full scan precedes the command |
| More process groups than half of the descriptor limit: never killed | Kill pipes took every descriptor, so each scan failed | The same, and 32 descriptors stay free. Only `wait4` ends the wait, so a failed scan is repeated |
| A closed stderr, and a step of another user | Both processes died of SIGPIPE at their warning, and the lock expired | SIGPIPE is caught. Ignoring it would change the command |
| A blocked `execve`: the command started after the loss | Go's fork blocks its caller until the `execve` | The watchdog starts a launcher, which executes the command only on its word, and can be killed meanwhile |

Cost: one more start of the executable, and one scan of `/proc`, before each command.

Tests: `TestKnownGroupsAreKilledWithoutScan`, `TestGroupsBeyondDescriptorLimitAreKilled`, `TestClosedStderrDoesNotEndWaitForDescendant` and
`TestLostLeaseEndsCommandWhoseStartIsBlocked`.
