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

## A second check of changed tests

Another independent model-run review asked whether each change since 0.5.0 is as strict as before.

| Change | Verdict |
|---|---|
| `upgrade-of-sole-voter` | Its steps were only extracted into a function. But it had always had two witnesses, so it tested no sole voter. It now requires one voter, and passes 60 of 60 seeds. The earlier layout is `upgrade-of-one-region` |
| The rehearsal builds 0.5.0 from a fixture | Stricter: it can no longer skip the upgrade. The fixture's files equal that release's |
| `rebooted-destination`, and the global unit tests' helper that reports no placeholder | An addition, and stricter: the leader must report the placeholder itself |
| `installBinary` in the expected failures | The same two statements |
| The fixtures record states of up to 18 KiB, not 16 | Stricter: it only admits more transitions |
| The simulator's exemptions per group and client, its repair of wall clocks, and its comparison of final states | Each covers a subset of its earlier cases |
| The durability check reads the machine that the leader reaches | The same with one machine per name |
| The history checker's rejections | Stricter: every rejection that it checked before still needs a holder |
| The fault runs' extension, the emulator's CPU, and three regions below four CPUs | No check or limit has changed. The extension is shorter, and CI always has five regions |
| The balance check accepts elections that an operator has moved | It follows the documented rule, and requires the full balance after the next leader change |
| `partial-power-failure` needs correct wall clocks | The bound that it checks is promised only for those |
| The power failures with machines down now attest them, and count 30 s from then | Weaker, as the product is: three expected failures keep the earlier requirement. `complete-power-failure` still has no operator |
| The simulated operator attests every node that `status` reports as unverified | It excused [one open bug](power-failure-during-a-rejoin.md), which now has an expected failure. That was the only attestation of a founder's unaltered disk in 400 random seeds |
| `TestIdleConnectionsExcludeNoClientOfABusyGateway` | Stricter: the earlier steps remain |

## Expected failures on a busy machine

With twelve clusters and the simulator on three CPUs, seven expected failures failed their run. Their assertions are unchanged.

| How it failed | Change |
|---|---|
| Three set-ups found no gateway in one pass | Clients and commands wait for one |
| After a slow start, a namespace was probably in another region, which kept granting | Each cluster first moves its namespaces to their home groups |
| The flood did not overload the group, also in one of three runs alone | From the second round, the followers run for only 10 of every 160 ms |
| Two tests of gRPC and HTTP calls missed their trigger | Their bugs were then fixed |

Four more tests could miss their trigger, and now pass unexpectedly only if five attempts do, like those that had three. A script that inherits an ignored SIGINT, as in a background job, would have passed too. It now gets the default action.

## A third check of changed tests

An independent model-run review checked the remaining changes. It found no wrong test.

| Change | Verdict |
|---|---|
| The one-voter `upgrade-of-sole-voter` | Stricter: the earlier layout remains, and the lock must last one more TTL. It also passes 30 of 30 seeds without its correct wall clocks |
| The overload's throttle, and five attempts instead of three | Stricter: the same limits must hold under a harder load, or more often |
| The expected failures of a listed authority and of a command substitution | Right: each passes unexpectedly with its undone fix restored |
| The expected failure of a delayed release | Right. It counts any other error as an admission, which can cause only an unexpected pass. Its cluster started in only 8 of 10 runs before [the probe's fix](intermittent-expected-failures.md), and in 12 of 12 after it |
| The expected failures of restores and of the operator's commands | Right, and deterministic. Each simulated one violated only its own condition in 12 or 15 seeds |
| The returned replica of 0.5.0, and the distant waiter's probe | Right, but each would miss some fixes. The first discards every reply, whatever it says. The second has its own copy of the 440 ms |
| `reload-after-rollback`, `deleteServingMembers`, `reboot-during-maintenance`, `backup-with-stopped-replica` and `copied-disk` | Weaker in availability, as the product is: they now attest the stopped nodes. Three of them also require a wait until then |
| `forceLeader`, the longer `maxAbsence`, and the simulated reports of unlisted nodes and first wall clock readings | As strict: none changes a checker or an assertion |
| `returning-owner` has markers without an expiry | As strict: those were its original markers. It passes 30 of 30 seeds with an expiry too |
| The tests of minority logs | Weaker than their first form, as the product is: such a log counts after 15 s. That case is an expected failure. The sole voter's return has the same assertion |
| The supervisor's FIFO | As strict for running processes. Reaping has 1 min instead of the TTL |
| `OtherAuthorityEndsWatch` and `OtherAuthorityEndsCalls` | The error is still required. It need not precede the stale state, which the protocol does not promise |
| `LateEventIsNotDelivered`, and the vector `slow_responses` | As strict, and stricter. Only the set-up of the first is repeated |
| The datagram test's control envelope | Weaker in one respect: the data lane need not start its own copies. `TestDatagramsAreRelayedAroundACut` uses only that lane |
| `TestLossyLinks` runs alone | The same limits on a less loaded machine. The saturated case is [an expected failure](slow-links-without-copies.md) |
| The waits for reloads, readiness, the status page and a role binding, and the time of a regrant | As strict: no assertion or limit has changed |
