# Suspected bugs that were tried on the real programs

Independent model-run readings and tests left these unsettled. The runs used 4 cores of a busy machine, unless stated.

| Suspicion | Outcome |
|---|---|
| One acquisition gets a second grant | None in six recorded runs with 74,000 acquisitions, after the fixes for [revived sessions](ended-sessions-revive.md) |
| Waiters are granted out of order | All faults together gave 22 cases. In 7 an outage ended the waiter's session or the table. In 8 its region was cut off, stopped or paused at its turn, and in 7 its link had spikes, a known issue. Node faults gave 11 and moves 2 at load averages near 200, probably from missed probes. Their repetitions near 60 gave none |
| A dead holder expires late | Seen in two runs, for over 40 s. Each move, policy change or restart of a majority gives it a full TTL again, as documented |
| A session that is skipped on two locks loses both turns | [Reproduced and fixed](session-skipped-on-several-locks.md) |
| A session exhausts its request IDs | [Reproduced and fixed](request-id-blocks.md) |
| The duration falls below an elector's TTL | Reproduced, and a known issue. After its next loss it ends with a clear error. Without the change it leads again |
| A restart with large logs outlasts the TTL | No lock was lost. A million small locks served after 0.9 s, 0.7 GB after 2.2 to 3.9 s, and three such groups after 6.6 s, with cached files. After a stop of 12 s, one marker on each node expired while the earlier groups loaded, which is [fixed](serial-store-loads.md) |
| Rollback seeds 1110023 and 2200060 | [Diagnosed](mixed-image-seeds.md). Both causes are fixed |
| Redirects lose locks with little CPU | [The servers starved the emulated links](starved-link-emulator.md) |
| Recovery from a power failure exceeds 30 s with little CPU | CPU was not the cause. With seed 506, the voters' timeout for missing members, their election and two rounds of reports took 6.3 s after the attestation, and the 24.4 s wait followed. That timeout now includes the time before the attestation. The seed's two recoveries then took 28.7 and 29.3 s |
| A step to a long round trip fails requests or loses sessions | None of 50 holders lost its lock at round trips of 2 s with 3% loss, or of 4.2 s. A step to 4.2 s failed 18 of 180 tries in one of two runs: until the first answer it equals a cut, which a gateway must report after 3 s. TCP alone and a busy node are [a known issue](slow-links-without-copies.md) |
| A wrong wall clock blocks a recovery | With one of three voters an hour off, it took 27 s. With another missing too, it waited until 2 s after the correction, and `status` advised checking the clocks. Trusting the slow clock could repeat tokens. Not run: a second recovery within 20 s |
| A force-deleted pod keeps running | With the chart and an emulated kubelet, a new pod on the same volume exited at the directory's lock. One on a new volume joined, the old process reported the duplicate, and the lock kept its one holder |
| The global leader sends a corrupt snapshot | It detected the flipped bit, and saved the snapshot again. The receiver then led with the right directory |
| Old voters return behind flapping links, after a restore with a false `--destroyed` | Neither side granted in 4 runs. `status` reported the wait for the running nodes that the file omits |
| One cut link and faults of single nodes stall requests | In 20 kills and pauses, none of 1,510 tries across the cut failed. The slowest took 1.3 s |
| Moves abort under spikes on all links | 30 of 30 completed within 4.9 s, with stalls of 2 s and 3% loss. No lock was lost, and none of 1,007 tries failed |
| A takeover is missing during another region's node faults | [Reproduced](rolling-restart-blocks-takeover.md), and a known issue |
| The agent exits without a cause | It survived 949 killed or stopped clients, its own pauses, and faults of its gateways. SIGHUP ends it without a message, which may have been the cause |
| Overloaded benchmarks of earlier builds lost grants or sessions, or stalled a gateway | At 5% of their scale on 2 cores, `election-set`, `renewals`, `follower-kill-one-core` and `mass-reconnect-one-core` lost nothing and failed no request. The slowest acquire took 1.6 s. The two losses were at load averages of 180 and 758, and were [traced later](../overloaded-benchmarks.md) |
