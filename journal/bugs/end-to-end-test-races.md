# Races in the end-to-end tests

**Found by** repeated runs of `test/e2e`, with and without injected delays. No limit, workload or timing has changed.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| The five tests that add a member, a group or a region | With a delay of 1 s before each reload, `member add` and `group add` were rejected in 4 of 4 runs | Adding a node only sends SIGHUP to the others. The start of the new process usually took longer than their reload | They wait until each running node reports the new topology |
| `TestUnresponsiveClientsBlockNoLock`, with a frozen holder | Once, on saturated CPUs, it measured a regrant 26 s late | It read the clock after the killed leader had restarted and every gateway had reached every region. That can end after the grant | It uses the time at which the acquisition returned |
| `TestLossyLinks` | At about 85% CPU use it failed 2 of 4 runs, and the other two took over 100 s instead of 25 s | A node whose average scheduling delay exceeds 4 ms [sends no datagram copies](slow-links-without-copies.md), and the other tests' clusters can cause that for the whole wait | It is not parallel, which adds about 22 s to the package. Its limits and the saturation meter are unchanged |

## Unchanged

These failed once each in 100 runs in which every role stalled for up to 700 ms, about every 3 s. They passed with stalls of up to 150 ms.

| Test | Cause |
|---|---|
| `TestAbandonedHTTPWaiterIsSkipped` | Presumably a stall exceeded the 440 ms that a waiter has at its turn. No leader changed |
| `TestCrashedElectionSetOutlastsItsGroupsLeader`, `TestCrashedElectionSetIsReportedAfterAMoveAndATakeover` | The leader changed seconds after the set's only member had started and crashed, presumably before a follower [had a copy of the set](crashed-set-forgotten.md). `status` then never reported it. The simulator [confirms that case](new-election-set-crashes-with-the-leader.md) |

Two idle groups beside a whole run of the package had no election in 700 s.

On CPUs so overloaded that a server took 7 s or more to start, five tests each lost a lock, and a leader change ended a listing in a sixth. That run also had injected delays.
