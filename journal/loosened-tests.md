# Tests that excused too much

**Found by** an independent model-run review of the tests and their history.

| Gap | Change | Seen to fail on |
|---|---|---|
| The fault test had no reboot and no restore of a whole group | `TestPromisesHoldUnderRebootsAndRestores` injects each of them | |
| Random fault runs accepted every loss of a lock at its deadline | `TestToleratedFaultsLoseNoLock` injects only faults that explain no loss outside one region | A build without relays: the four holders across the cut link lost their locks |
| One uncertain acquisition excused every later rejection of its lock | It explains one run of rejections for each of its namespace sessions. One history's checked rejections rose from 926 to 1,340 | `TestCheckRejectsIllegalHistories` |
| In the simulator, one rolled-back disk ended the comparison of all groups, a forced release exempted its namespace, and any exit was excused during a restore | The exemptions cover only that group, that client, and the two errors that reject an incomplete restore | `TestExemptionsHideNoUnrelatedError` |
| Tests were skipped in CI without privileges or git history | The first fail there. The installations from git create their own repository | |
| A conformance test discarded a result | It must be a success or `UNAVAILABLE` | |

**Unchanged.**

- The random runs still accept losses at a deadline. With their 5 s leases and 1 s TTLs, nearly every fault explains one.
- Without git history, the rehearsal cannot build the previous release. Its upgrade is then a rolling restart.
- The rehearsal has three regions below four CPUs, `TestNoisyNeighbor` raises its priority, and a slow fault run is extended until it has its counts. None of these removes an assertion.
- The datagram tests turn off the saturation meter. A saturated node still sends no copies.
