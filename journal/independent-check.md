# An independent check of the promises

The checks and the review below were made apart from the work on the servers and clients.
No run of an unmodified build had a wrong answer. In the first check, four runs failed for other reasons, which are [below](#failures).
[The second check](#the-check-of-050) covers 0.5.0.

## Promises

| Promise | Check |
|---|---|
| P1 to P8 of the guarantees | The existing rules of [the history checker](history-checker.md). Reading them found no error, but none of the next five promises had a check |
| A watch that is more than 9 s late says so | The rule `staleness`, on lock watches of all four libraries and prefix watches in Go |
| A revoked election passes on only after its deadlines | The scenario `revoked-election`, with electors of all four libraries |
| A rejected admin call never takes effect | About one rejected deletion a second, each followed by the namespace's creation |
| A redirect keeps locks and queue positions | `--redirects`: 50 held locks, and 20 queues of 19 waiters |
| A majority grants within 30 s of a power failure | `--power-failures`, and power losses of separate machines |

To show that the first two can fail, the Python client was changed to release a revoked grant at once and to drop the stale flag.
A run of 100 s then had 5 `handover` and 6 `staleness` violations. The check of rejected calls was not tested in that way.

A review of the Python and Java clients' deadlines, attachments and electors against the protocol found nothing. [Using them](java-and-python-clients.md#faults-found-by-using-the-installed-packages) later did.

## Runs

Each run has Go, Java, Python, TypeScript, CLI, gRPC and HTTP callers, unless it says otherwise. The commit is that of the servers.
The layout is replicas, voters and groups in each region. Random faults include reboots, except with seed 102.

| Commit | Seed | Layout | Cores | Faults | Grants | Result |
|---|---|---|---|---|---|---|
| 42dd745 | 101 | 5, 3, 2 | 3 | Random, cluster rollback; without the new checks | 4,858 | Passed |
| 42dd745 | 102 | 3, 1, 2 | 3 | Random | 4,980 | Passed |
| 42dd745 | 103 | 3, 1, 1 | 3 | Redirects | 5,501 | **Failure 1** |
| 42dd745 | 104 | 5, 3, 1 | 3 | Power failures | 2,040 | **Failure 2**: 39 and 36 s |
| 42dd745 | 105 | 3, 1, 1 | 3 | Data of 2c1a8f9, then random | 1,559 | Passed |
| 1ff24c2 | 104 | 5, 3, 1 | 3 | Power failures, without Java, Python and TypeScript | 4,032 | 27.9 and 28.2 s |
| Before 7c79c20 | 1 | 5, 3, 1 | 3 | Rehearsal of three regions, with the same callers | | **Failure 3** |
| 7c79c20 | 1 | 5, 3, 1 | 3 | The same | 3,806 | Passed |
| a121834 | 201 | 5, 3, 1 | 6 | Rolling upgrade from 578a659, random | 21,039 | Passed |
| a121834 | 104 | 5, 3, 1 | 9 | Power failures | 6,811 | 26.4 and 26.1 s |
| a121834 | 103 | 3, 1, 1 | 9 | Redirects | 11,268 | **Failure 4** |
| a121834 | 204 | 5, 3, 3 | 6 | Random, cluster rollback | 23,160 | Passed |
| a121834 | 205 | 3, 1, 1 | 3 | Data of 2c1a8f9, then random | 1,822 | Passed |
| c407b45 | 103 | 3, 1, 1 | 9 | Redirects | 11,310 | Passed |
| c407b45 | 302 | 5, 3, 1 | 9 | Planned upgrade from 578a659 | 14,161 | Passed; 50 of 50 locks kept |
| c407b45 | 303 | 5, 3, 2 | 9 | Random, jumping wall clocks | 14,665 | Passed |
| c407b45 | 304 | 3, 1, 2 | 9 | Random, cluster rollback | 39,573 | Passed |
| c407b45 | 1 | 5, 3, 1 | 60 | [Separate machines](#separate-machines) | 52,606 | Passed |
| 8023afe | 104 | 5, 3, 1 | 9 | Power failures | 6,038 | 26.6 and 26.5 s |
| 8023afe | 403 | 3, 1, 1 | 3 | Rolling upgrade from 578a659, random | 7,271 | Passed |
| 8023afe | 402 | 5, 3, 2 | 6 | Random, cluster rollback | 14,792 | Passed |

The runs on the data of 2c1a8f9 show that it opens and that tokens rise, but little else. Restarting all nodes at once started a global
recovery, which drops all locks and waits 73 s. With seed 205, another kill of every node restarted that wait, and nothing was granted for 149 s.

## Failures

1. **Waiters were granted out of order**, in 8 of 20 queues. The cores were saturated: local calls took 50 to 170 ms at the median, and remote
   ones often more than the 440 ms in which a waiter must answer its probe. The skipped waiters were remote, so they were probably passed over,
   as documented. That is an inference. The check now also compares each waiter's revision, which separates that case from a position lost in a redirect.
2. **Recovery took 39 and 36 s.** The first guess, that the waits of the two tiers did not overlap, was wrong. On the saturated cores, regional elections took
   up to 13 s, because a member's reply counted for only 240 ms. It now counts for 1 s. The same load was not run on 3 cores again.
3. **The rehearsal never became healthy.** The new scenario's hung terms rightly raise `election_members_failing`. The rehearsal now omits that scenario, as it did before.
4. **A client lost a lock and three queue positions.** The history shows that the random load had force-released the session that the new check shared with it.
   Each waiter now has its own session, and the assertions are unchanged.

## Separate machines

Five regions of five 2-core virtual machines and two witnesses were created by `init`, 80 to 250 ms apart. Only `failback_hold_down` (15 s) differed from the defaults.
All callers ran on one more machine outside the faults, so the history needs no clock tolerance. A power loss dropped unsynced writes. The kernel kept
running, so a reboot was emulated by removing the markers.

| Fault | Time without a grant |
|---|---|
| 18 power losses in two rounds, of at most two machines in a region | Under 1 s |
| A region, and then the whole cluster, loses power for 1 s and keeps its markers | 1.6 to 1.9 s. Of the workers' long-lived locks, only those with a TTL below 2.5 s or a forced release were lost |
| A region loses power and reboots | 18.4 s, in that region only |
| The cluster loses power, and one machine in each region stays down | 26.2, 26.2 and 26.3 s from the restart, for the last region |
| A region is cut off for 30 s, while those machines are down | 5.2 s. The takeover came 19.1 s after the cut, and the failback took under 1 s |

The 331,677 records have no violation, and no server logged an error. An earlier attempt recorded no history: the conformance drivers replace host name
resolution, so the workload never connected.

## The check of 0.5.0

This repeats the check after the changes to recovery, renewals, watches and the request path. The promises are those above. Three checks are new:

- Each region has a caller behind a host agent: the Go conformance driver, in a wrapper that starts the agent.
- gRPC and HTTP callers watch a lock under the rule `staleness`. A server that was changed to drop the flag had 7 violations in 70 s.
- After the restart on the data of 2c1a8f9, every namespace must grant before the faults start. One seed then checked 3,983 grants instead of 874.

### Final runs

The build is d5ae6ea7. Seed 610 used 9bc3a62b, which adds fixes to the Java and Python clients and to `meridian lock`.
Each run has Go, Java, Python, TypeScript, agent, CLI, gRPC and HTTP callers, unless it says otherwise. **None had a violation.**

| Seed | Layout | Cores | Faults | Grants |
|---|---|---|---|---|
| 601 | 5, 3, 2 | 4 | Random, cluster rollback | 16,756 |
| 602 | 5, 3, 1 | 4 | Rolling upgrade from 578a659, random | 18,494 |
| 603 | 3, 1, 1 | 4 | Data of 2c1a8f9, then random; without agents | 12,925 |
| 604 | 3, 1, 2 | 4 | Random | 21,228 |
| 605 | 5, 3, 1 | 4 | Power failures: 27.1 and 27.5 s | 4,166 |
| 606 | 3, 1, 2 | 4 | Random, jumping wall clocks | 18,855 |
| 607 | 3, 1, 1 | 8 | Redirects | 15,156 |
| 608 | 5, 3, 1 | 8 | Planned upgrade from 578a659: 50 of 50 locks kept | 13,160 |
| 609 | 3, 1, 3 | 4 | Random, without reboots | 14,853 |
| 610 | 5, 3, 2 | 8 | Random | 20,495 |
| 1 | 5, 3, 1 | 4 | Rehearsal of five regions, with Go, CLI, gRPC and HTTP callers | 8,067 |
| 1 | 5, 3, 2 | 31 | Separate machines, below | 41,222 |

A first attempt with seed 603 never started its load, and was stopped: an agent cannot work with the gateways of 2c1a8f9, which have no streams.

### Power losses

`init` created five regions of five one-core virtual machines, 80 to 250 ms apart, and two witnesses. The method is [that of the first check](#separate-machines).
`meridian-bench load` also sent 6,000 operations/s from 800 connections, and the servers' machines were about 96% busy at the end.

| Fault | Time without a grant |
|---|---|
| 9 power losses with reboots in two rounds, of at most two machines in a region | Under 1 s |
| A region, and three times the whole cluster, loses power for 1 s and keeps its markers | 2.2 to 3.5 s. Of about 87 locks held each time, only some with a TTL of at most 4.1 s were lost |
| A region loses power and reboots | 18.5 s, in that region only. It was taken over, and failed back |
| The cluster loses power, and one machine in each region stays down | 27.7 s from the restart, for the last region |
| A region is cut off for 30 s, while those machines are down | 4.4 s. The takeover came 19.0 s after the cut, and the failback took 1.0 s |
| Two regions are split from three for 24 s | Under 1 s |

The 304,558 records have no violation, nor have the other load's 47,266 compared grants, and no server logged an error. That load lost its 40,000 standing locks,
as a reboot of the cluster requires, and had 113,864 requests rejected as unavailable.

### Earlier runs that failed

Seventeen runs of unmodified intermediate builds preceded these. Five failed, all on 2 cores, and none with two holders.

| Runs | Failure | Diagnosis |
|---|---|---|
| Power failures, seed 506 | No grant within 30 s, twice | The regional elections of the first came 7 to 10 s after the restart, and the 24.4 s wait follows them. On 4 cores and a later build the seed took 26.8 and 26.9 s. The promise has about 3 s of slack |
| Redirects, seed 507, and a planned upgrade, seed 508, twice each | All regions stalled for about 8 s, and most long-lived locks expired. In one run, three watches on gateways of 578a659, which has no stale flag, were late | The first guess was the shared disk. The repetitions had a probe: no sync took 0.3 s, but the cores were under 5% idle during the stalls. These runs need 3 cores, of which the 25 `meridian lock` holders and their watchdogs use 0.8. The same build and seeds passed on 4 |

### Not checked

- Peak load, and the latency and throughput targets.
- An agent's release on exit, and an agent's own crash, during server faults.
- Stale flags of the CLI, and of prefix watches outside Go.
- Redirects for load or slowness, and whether a revocation leaves an instance's other elections alone.
- The bound on a dead holder's expiry across elections, and a skipped waiter's position.
- Real reboots, torn writes, clock drift, copied disks, and membership changes during faults.
