# Adapters for Java's Lock, Spring Integration and ShedLock

## Problem

None of these interfaces can report a loss or carry a token. With an ordinary hold counter, Spring's `LockRegistryLeaderInitiator` never revoked a
cut-off leader in a prototype, while its rival led from 11.5 s. Grants now last from about 3 s, in a `fast` namespace, to minutes.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Ending a holder's work | One rule for all adapters: interrupt its thread when only the stop timeout remains | Failing the initiator's next poll needs a reserve above `heartBeatMillis`, which a registry cannot see. It also misses a candidate that blocks in `onGranted`, and a plain `Lock` never polls |
| The default stop timeout | 500 ms | A holder in a `fast` namespace outlasts a pause of about 2.5 s, less the stop timeout. The prototype's 1 s would leave 1.5 s (calculated) |
| Checking it at construction | Lock an unused name, and read the validity | The TTL ignores the lease, and reading the policy would repeat the server's rule. Each grant is checked too, because a policy can change |
| Threads of one process | A mutex for each name in use, in front of the queue | With only the server's queue, a second thread could enter while the first still handles its loss, and nothing would order their memory accesses |
| The interrupt status after `unlock` | Unchanged | Clearing it could drop an application's own interruption, or that of an outer lock |
| Spring's initiator unlocks before it revokes | Its lock, recognized from the call stack, is released one stop timeout late | Delaying every release allows two holders a second. An option would leave the default unsafe |
| `lockAtLeastFor` | A minimum hold of exactly that duration, and a warning if the period is too close | Dividing by 1.22 would keep ShedLock's common "14 minutes of 15" working, but a client does not know `max_clock_drift`, so the hold could be too short |
| Tests | One module, so that all waits for an expiry overlap: 27 s on 3 CPUs | A module for each adapter would wait in turn |

## What failed

The first tests closed the Spring context around Spring's initiator, and saw the successor start without a revocation. Its `stop()` does not wait, and
no `OnRevokedEvent` reached the listener of the closed context. A registry cannot change that. `MeridianLeaderInitiator` waits.

## Guards

`test/mutation` runs only Go tests. Each of these was removed by hand, and its test failed.

| Guard | Test |
|---|---|
| The interruption | `cutOffHolderStopsBeforeItsSuccessorStarts`, all 8 cases |
| It precedes the deadline by the stop timeout | `holderIsInterruptedWhileItsGrantIsStillValid` |
| The late release for Spring's initiator; the revocation before the release in ours | `closedHolderStopsBeforeAWaiterIsGranted` |
| The check at construction; that of each grant | `constructorRejectsAStopTimeoutThatDoesNotFit`; `grantThatDoesNotOutlastTheStopTimeoutIsReleased` |
| A re-entry after a loss throws | `lossIsFinalAndExcludesLocalThreadsUntilTheUnlock` |
| `unlock` throws after a loss | `cutOffHolderStopsBeforeItsSuccessorStarts` |
| The minimum hold | `lockAtLeastForOutlastsTheHolder` |

## Measurements

On the five-region dev cluster with 3 CPUs, each of the four applications of `FaultTest` held a lock in `us-east`, with a rival in `eu-central` and a TTL of 4 s.
Then `us-east` was partitioned. The four agreed within 0.1 s, in one run:

| Policy | The holder had stopped after | The rival started after |
|---|---|---|
| `any-peer` | 14.4 s | 19.0 s |
| `fast` | 2.9 s | 4.6 s |

An uncontended acquisition and release on a test server took a median of 0.85 to 1.17 ms with `Session`, and 0.82 to 1.07 ms through the three adapters (4 runs of 3,000, on shared CPUs).

## tooz

Python cannot interrupt a thread, so its driver applies the stop timeout in `is_still_owner()`, the only check that tooz offers. Work that never calls it is stopped only by a fence.
