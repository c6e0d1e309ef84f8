# A lock for client-go's leader election

## Problem

client-go works on for `RetryPeriod + RenewDeadline` after its last successful `Update`. A prototype that reported success while the grant was valid gave
controller-runtime two leaders for 9.5 s. Grants last from about 3 s, in a `fast` namespace, to minutes.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| The default durations | 100 ms and 500 ms, with a stop timeout of 500 ms | The prototype's 1 s and 4 s exceed a `fast` grant. Longer ones gain no tolerance: client-go gives up when about the stop timeout is left, whatever its deadline |
| A standby | `Update` waits in the queue, and a watch ends it when the leader changes | Polling with `TryAcquire` would log several entries a second for each standby, and has no order |
| A leader's `Get` | Local | A request would delay the cancellation of the work by another `RenewDeadline`, because client-go's release calls `Get` first |
| A release on cancellation | One stop timeout late | client-go releases while the work is still stopping |
| The grant after a failed renewal | A timer ends it once its validity and the whole reserve have passed; `Close` waits for the reserve | If the process continues and the outage ends, its session would renew the grant forever |
| A loss in controller-runtime | It cancels `BaseContext` | Canceling the context of `Start` begins a graceful shutdown, which ignores a loss and stops the leader's runnables last |

## Guards

`test/mutation` covers only the main module. Each of these was removed with an overlay, and its test failed.

| Guard | Test |
|---|---|
| The reserve | `TestCutOffLeaderStopsBeforeItsSuccessorStarts` |
| The context ends at the stop timeout | `TestContextEndsWhileTheGrantIsValid` |
| No release after a failed renewal | `TestNoReleaseFollowsAFailedRenewal` |
| The delay of a release; that of `Close` | `TestStoppedLeaderReleasesAfterItsWork` |
| The timer that ends the grant | `TestGrantEndsWithoutARelease` |
| `BaseContext` | `TestManagersNeverOverlap`, with a cut during a shutdown |
| The check at construction | `TestOptionsThatDoNotFitAreRejected` |

## Measurements

One run on the five-region dev cluster with 3 CPUs, with each leader in `us-east` and its rival in `eu-central`. All three leaders outlasted 25 s of
`meridian dev slow us-east`. Then `us-east` was partitioned:

| Candidate | The leader had stopped after | The rival led after |
|---|---|---|
| The example, `any-peer` | 14.3 s | 18.9 s |
| The example, `fast` | 2.7 s | 4.5 s |
| kube-scheduler 1.34 under `meridian elect`, with a real API server | 12.3 s | 18.9 s |

A cold build of client-go and controller-runtime takes 215 s of CPU time, so `.ci/run` starts it beside the installations.
