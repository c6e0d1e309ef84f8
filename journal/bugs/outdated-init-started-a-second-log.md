# An init with an outdated file ended every lock, or gave two holders

**Found by** an independent model-run test of the operator's tools, on processes.

**Shown.** The cluster had grown from one voter to three. The first voter was reinstalled with the old file and `init`. Once it had led its regional group, every
region lost every lock, and nothing was granted for 74 s. With one outdated replica in each region and five changes of leader, two logs granted for good.

**Causes.**

1. A group followed the log that its present leader's file confirmed. Its return to the true log was a contradiction, which restarted that log.
2. A barrier round collected each group's report once. A group could report, leave and serve in the other log, so both rounds finished.
3. The reinstalled node's gateway confirmed the second log, denied namespaces, and told clients that their sessions were lost.

**Fix.**

| Cause | Rule |
|---|---|
| 1 | A registered group changes logs only when each responsive member has confirmed the other log by its own file. After 3 s the leader hands over to one that has not. The members answer an ordinary directory query, so 0.7.0 takes part |
| 2 | A second collection: a new log finishes only after every group has registered, which a group requests only after the last report. A group that returns after its report contradicts the log. A group outside the directory cannot register, so it reports last. `spec/logs.pml` has a counterexample without each of the four |
| 3 | A gateway keeps a serving log in place of one that omits its voters, until every group has reported to the latter |

**Not chosen.** A majority of the applied directory's voters cannot be required, because a restore with fewer voters never has it. A group's view does not list the voters either.
A check at the voter misses a cluster whose added voters its file omits.

At first a group of an earlier release, which may not register, blocked the whole restore, and `TestNewGlobalLogWaitsForTheUpgradeOfARunningGroup` failed. Its rejected request now counts in place of the registration.
Such a group follows none of the new rules, so it is protected only after its upgrade.

**Tests.** The scenarios `init-beside-outdated-replica` (`NOT_FOUND` before the fix) and `groups-alternate-logs` (two holders before it), and a unit test or scenario for each guard's mutation.

**Costs.** A group that reports and then fails before the last report blocks a new log until it returns or is attested. So does a running member with an outdated file.
If *every* responsive member of a group has the outdated file, the group still leaves its log, and its return restarts that log: every lock is lost, but none is held twice.
