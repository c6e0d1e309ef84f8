# The independent check of 0.7.0

**Problem.** This release changes the lock table, recovery, takeovers and the commit path at once. A check by someone who wrote none of that had to compare what clients saw under faults with each promise.

## Promises

| Promise | Rules of the checker | What the fault run lacked |
|---|---|---|
| P1 One holder | `mutual-exclusion`, `handover` | Clock drift; TTLs above the lease; election sets with more than one election |
| P2 Increasing tokens | `token-order` | |
| P3 Durable grants, and the locks that a `fast` takeover keeps | `visibility`, `linearizability`, `long-holder`, `failover` | No run required that a remote holder outlasts a takeover |
| P4 Linearizable reads, and stale watches | `linearizability`, `listing`, `watch`, `staleness` | |
| P5 Bounded loss in a split | `loss-notice`, `long-holder` | |
| P6 Safe takeover | `handover` | Drift, without which 18% of each wait is slack |
| P7 Fencing | `ledger` | |
| P8 Faults cost only time | All of those, and `liveness` | |
| A minimum hold outlasts releases, moves and takeovers | `minimum-hold` | All of it |
| An upgrade and a conversion to `fast` keep every lock | `long-holder` | The conversion |

`make check-release` now covers the last column. Killed processes keep their unsynced writes, so it does not test fsync.

## How clocks drift

| Option | Outcome |
|---|---|
| A seccomp filter that answers `clock_gettime` | Rejected. It needs C, and costs a context switch for each reading |
| Slow clients and fast servers | Rejected. Each of four client libraries would need a hook |
| True clients, and servers at 1 or 1.222 through a build overlay | Chosen. Only ratios matter, and the history's clock remains the clients' |

Go's timers keep the true rate. No client is faster than a server, which could cost only availability.
As a control, a rate of 1.5 gave 135 violations in a minute: 10 of mutual exclusion, 14 of handovers, and 81 of minimum holds.

## Runs before the freeze

All had five regions and, except the last, three to five busy CPUs. All but the first had the seven kinds of caller.

| Seed | Configuration | Records | Grants to Go | Faults | Result |
|---|---|---|---|---|---|
| 7001 | Mostly `fast` | 124,035 | 18,799 | 38 | No violation |
| 7002 | All policies and modes, drift, a TTL of 15 s on a lease of 5 s | 50,309 | 7,553 | 59 | No violation |
| 7007 | The same with `long.` names, 40 s and no reboots | 93,656 | 12,572 | 93 | No violation |
| 7008 | Mostly `fast`, all modes, drift, jumping wall clocks | 48,653 | 7,465 | 30 | No violation |
| 7004 | Failovers | 313,056 | 51,240 | 9 | Findings 2 and 4 |
| 7010 | Failovers | 373,008 | 63,558 | 9 | Findings 2, 4 and 6 |
| 7003 | Conversion | 57,124 | 7,937 | 22 restarts | Finding 1 |
| 7005 | Conversion, three times | 174,938 | 24,011 | 66 restarts | Finding 3 |
| 7005 | Conversion, on nine CPUs | 133,835 | 21,159 | 22 restarts | No violation. All 66 holders that span the conversion kept their locks |

None had a wrong answer.

## Findings

1. **The conversion to `fast` ends every `meridian lock` of 0.6.0 that has the default TTL.** All 41 stopped their commands before their deadlines, and all 41 Go holders kept their locks.
   The upgrade steps say to replace the command line first, so the run now does that. The current command line must keep its locks from before the upgrade.
2. **The test's HTTP caller lost a local lock on slow links.** It renewed after a fifth of the TTL, and the documented rule is a fifth of the validity. It now follows the rule.
3. **The conversion lost locks on three and four CPUs.** A `meridian lock` uses about 3.5% of a core while it holds, in both releases, so 66 of them used 2.3 cores and left the servers 1.1 to 1.3 of the 2 that they need.
   Reads took up to 5 s, and leaders lost their quorums without a fault. In two of the three runs, the loss began before or with the first restarts. The run needs seven CPUs.
4. **Some successors missed 5.5 s on saturated CPUs.** The table has the range over the seven kinds of caller. The command line is the slowest, and its time includes the start of three processes.

| Fault | Limit, s | Three CPUs | Five CPUs |
|---|---|---|---|
| The owner is lost | 5.5 | 4.8 to 5.4 | 4.8 to 5.3 |
| With the global leader | 5.5 | 5.2 to 5.6 | 5.1 to 5.6 |
| With a second region | 5.5 | 5.6 to 6.4 | 5.0 to 5.9 |
| With a slow region | 8 | 4.9 to 5.5 | 4.9 to 5.7 |
| With the secondary | 18 | 13.4 to 13.9 | 12.9 to 13.4 |
| A local holder stalls | 4.6 | 4.7 to 5.8, with remote successors | 3.3 to 4.0, with local ones |

5. **`TestSafetyCodeReadsNoWallClock` failed.** The record of a takeover has a wall time, which is only displayed. The guard now permits those two expressions.
6. **One release by a Java holder with a TTL of 5 minutes took over 5 s,** because the driver's classes were rebuilt during that run, and it failed with `NoClassDefFoundError`. The lock was kept.

## The check of the final code

Seven runs on cc610533c, with new seeds, checked 873,011 records and 363 faults or operator actions, and found no wrong answer. Six had no violation. **`--failovers` (seed 8101) had eight:**

- Five successors missed 5.5 s: the command line took 5.55 to 6.1 s, and HTTP 5.55 and 6.55 s. The libraries and gRPC took 5.1 to 5.3 s.
- While the owner's links stalled for 2 s and lost 3%, all three local holders of a `fast` namespace lost their locks. They were told so, and nothing moved.

Other jobs overloaded the machine at that time, with a load average of about 300. On an idle machine, the slow owner's case alone, with the same seed and owner but without the other languages' drivers,
had no violation in three runs of a minute. That points to a lack of CPU, and does not prove that the lease has enough margin. The successors' times were not repeated there.

## What other process tests cover

| Case | Tests |
|---|---|
| Remote holders and waiters outlast the owner | `TestClientsKeepRemoteSessionsInATakeover` for the four clients, `TestHTTPHolderAndWaitingCallOutlastAFastTakeover`, and `TestRemoteHoldersAndWaitersOutlastTheLossOfAFastOwner` |
| 12,000 elections, also with the global leader, a second region or the secondary; the owner's slow links | The benchmarks `fast-takeover*` and `fast-slow-link`, for Go |
| A long TTL outlasts its region's takeover | `TestLongHoldersKeepTheirLocksThroughTheTakeoverOfTheirRegion`, for Go, HTTP and the command line, with a short outage |
| An upgrade and a conversion | `TestRollingUpgradeKeepsEveryLockAndQueue`, for Go in one region without load |

This check did not run 12,000 elections, 50 takeovers, an hour of slow links, or a comparison of handover latencies.
