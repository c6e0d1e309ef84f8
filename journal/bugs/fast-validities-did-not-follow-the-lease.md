# The `fast` policy ended remote holders after a change of the policy or the lease

**Found by** independent model-run tests of takeovers, on processes.

| Shown | Cause | Fix | Test |
|---|---|---|---|
| For 18 s after a change to `fast`, remote holders had 2.5 s of validity, and stalls ended them | Only the first secondary set the overrun, and it waits for the residual validity | A transfer sets it if any group can be the secondary | `cut-after-change-to-fast` |
| A lease of 9 s left an overrun of 1 s for good, while `status` promised to keep the holders | The overrun followed no change of the lease | Every command raises it. `status` compares the validity with `GetTakeoverTTL` | `TestOverrunFollowsTheFastLease`, `TestReportPromisesOnlyRemoteHoldersThatOutlastTheTakeover` |
| A lease of 6 s ended holders with any TTL | The validity was at most 10 s | It derives from `GetTakeoverTTL`, up to the 20 s of a recovery's wait | `takeover-after-change-of-fast-lease` |
| With `--max-ttl 3.5s`, stalls of 2 s ended holders that were 250 ms away | They got the rest of the lease, which is a renewal and a round trip short of its duration | An overrun of 0.5 s | `TestMaxTTLNearTheLeaseGetsARoundTripOfOverrun`. `short-max-ttl-under-stalls` failed in only 1 of 40 seeds before |
| After a cut of 5 s, the only failover region got no copy for a minute | A failed group was skipped for the whole backoff | It comes last, and is skipped for a twelfth of that | `TestOnlyFailoverGroupIsRetriedWithinSeconds` |
| A remote acquisition failed 3 s into a takeover | The gateway's timeout is shorter than every takeover | It answers with a held `RETRY` until `GetTakeoverTTL` has passed | `acquisition-during-fast-takeover` |

The longer validity starts at global format 6, because an older transfer records only 10 s.

**Cost.** With `--max-ttl 3.5s` a takeover takes 0.6 s longer. With a longer lease, so does the loss of both copies, by the longer overrun.
A gateway that is itself cut off rejects calls for such a namespace after 8 s instead of 3 s.
