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
| Tolerated faults hit only leaders, all at once, for 16 s | `--tolerated-faults` continues with random targets, starts and lengths until `--duration` | |
| No random scenario ran a node twice, or restored a configuration file | `random-duplicates` does both. It found no violation in 400 seeds. The durability check had read the second machine's disk for a leader that uses the first, and now reads the latter | A build without `VERIFIED_STORES`: 2 of 32 seeds |
| The simulated operator corrected the wall clocks in every global recovery | Only with a voter that is missing or has an implausible clock, as the runbook says | |
| Without git history, the rehearsal's upgrade passed as a rolling restart | The previous release's sources are a fixture of 0.9 MB, so every checkout tests the upgrade | |
| `TestNoisyNeighbor` raised its priority | It has the default priority | |
| A forced release had 440 ms to end a reservation | It has none | |
| `random-duplicates` required no grant after its split, and 15 of its 16 seeds had none after the heal | Every run ends with one. Some seed must also grant on each side | |
| No upgrade scenario had a cluster of one node | `upgrade-of-one-node` and `undone-migration-of-one-node`. Its lost locks are an expected failure | |
| One mutation removed both uses of `hasAddedNodes` | Each use has its own too | `unlisted-node-added-finish`, `unlisted-node-added-round` |
| The test of a rollout with several crashing pods deleted the first pod itself | The rollout without that step is an expected failure | |
| `TestToleratedFaultsLoseNoLock` was skipped below four CPUs | It runs the same faults and checks there on three regions, and passed 3 of 3 runs on two cores. CI always has five | |
| A fault run got three more minutes for its counts | Not for its 500 grants. On two cores it has about 1,450 without them | |
| The test of a crashed election set polled for its warning after a move and a takeover | It reads `status` once, after 5 s. Its wait before the move avoids [an expected failure](crashed-set-forgotten.md) | |
| `recovery-with-only-replacements` stopped the restored replica at once. It had waited 3 s until a change of the schedules made seed 2 fail | [The bug is fixed](late-stop-of-a-restored-replica.md), and it waits 3 s again | Seeds 2, 24 and 59 before the fix |

**Unchanged.**

- The runs with 5 s leases still accept losses at a deadline. With TTLs from 1 s and three overlapping sequences of faults, nearly every loss has an explanation.
- Outside CI, the rehearsal has three regions below four CPUs. [Five were tried](starved-link-emulator.md).
- A fault run is extended until it has its other counts. The faults and all checks continue meanwhile. Some scenarios complete only about twice in a run, so a fixed time would fail whenever random faults prevent one.
- `TestNoisyNeighbor` runs alone, because it forbids elections, and a leader that other tests starve is replaced correctly.
- The benchmarks' limit on new connections omits redirects, which have their own limit.
- The datagram tests turn off the saturation meter. What a saturated node costs is [an expected failure](slow-links-without-copies.md).
- The HTTP API's tests fail if their servers get no CPU for 3 s. That rejection is the documented behavior, and a longer timeout would only loosen them.

`TestInitWithoutBackupOutlastsTheOldCluster` once failed with "unexpected EOF". It then expected an answer to an HTTP call at a gateway that it killed. That assertion is now in a test whose gateway keeps running.
The rest passes with outages of 5 and 25 s.
