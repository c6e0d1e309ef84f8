# An independent check of recovery by recorded machines

This is an independent model-run check. It found [two wrong answers](bugs/global-recovery-ignored-recorded-machines.md), which are fixed.

## Runs on real processes

The harness is `test/reboots`: seven nodes, a delegation duration of 6 s, no emulated distance, and no attestation unless stated. A split resets connections instead of dropping packets.

| Fault | Runs | Result before the fix |
|---|---|---|
| Two of three replicas or voters move or are replaced, and the first machines boot from images. Or a clone runs beside its original | 10 | No violation in 15,970 grants |
| Two members return to images just after the directory has a new machine | 8 | None in 6,160. The entry was seen pending for the 4 replicas, and for no voter |
| Reboots and reverts during an upgrade from 0.6.0, and reverts to its images afterwards | 6 | None in 4,409 |
| Random reboots, reverts and splits of both tiers, with one second machine in each, for 130 s | 24 | None in 12,773. These check no liveness, and some granted little |
| The voters' first machines start a new log, and groups then reach their successors | 7 | Lower tokens in the 4 runs in which those groups rebooted |
| The replicas' first machines boot while the voters recover | 5 | Two holders in all 5 |

With the fix, none of the failing cases gave a violation. `status` advised one attestation, and every namespace granted about 25 s after it, in 6 of 6 runs.

## A region loses power

The dev cluster had the default timing, and three layouts of three or five regions. Three regions of each lost power in turn, for 0, 25 and 3 s. The largest minority of replicas, with the leader, stayed down.
In all 9 cases the `pinned` namespace granted 19.9 to 21.8 s after the boot, without an operator. That needs running voters: a cluster of one region that loses power with a machine down still needs an attestation.

## The proofs of impossibility

These verdicts on [the proofs](recovery-limits.md) come from reading them beside their tests.

| Test | Verdict |
|---|---|
| `TestLockSurvivesARebootWithOneReplicaDown`, `TestLockSurvivesNewPodsWithoutMarkers` | Agree. The survivors cannot exclude a grant that the reverted disk has lost |
| `TestRestoreBesideAnUnlistedMajorityGivesOneHolder`, `TestMachinesWithOneHardwareIDGiveOneHolder` | Agree. Each looks like a power failure from which every machine returns |
| `TestCloneWithOneHardwareIDGivesOneHolder` | Agree, but 0.6.0 was safe here. It is the price of recovering without an operator |
| `TestFalseAttestationOverridesNoMajorityInAGlobalRecovery` | Agree. A true attestation must end the same wait |
| `TestGroupServesAfterItsPodsMoveToOtherMachines`, `TestClusterWithoutHardwareIDsServesAfterAPowerFailure` | Agree for a namespace that needs no lease from outside its group. The proof covers no other |
| `TestCompleteRegionServesAfterAPowerFailureWithADeadReplicaElsewhere` | Agree. One silent replica and one later member are a majority |
| `TestPinnedNamespaceServesAfterALongStopDuringASplit`, `TestRegionServesAfterALongStopOfItsPeerDuringASplit` | Agree only if a machine may run a node from a second set of directories during the stop. The proofs' list of faults omits that one, and a longer wait would avoid it for a stop of 20 s |
| `TestLockSurvivesRebootsOfAllOtherRegionsWithAMachineDownInEach` | Disagree. The second execution moves acceptors without the owner's knowledge, which is a choice of this design. If such a move waited for the owner or for its lease's expiry, the argument for a quickly rebooted witness would apply, and the test's reboots are quick. That rule is untried |
| `TestLockSurvivesAWitnessRebootDuringASplit` | Agree that it is possible, and so an open bug |
| `TestPinnedNamespaceServesAfterALateAttestationOfTheRestoredReplica` | It has no proof, so it is open. Its page gives a trade-off |

## Changes to existing tests

| Change | Verdict |
|---|---|
| The simulated operator also attests the nodes that a leader awaits | More lenient, although it attests only what is true. `random-unattended` and `random-reverts` compensate. Neither combines moved machines with a reboot of the voters, which hid both bugs |
| `TestRestoredDiskCannotFormStaleMajority` attests nothing | Stricter |
| The reboots during maintenance, simulated and real, turn `recover_by_machines` off | The same assertions on the earlier rules. Other tests cover the default |
| `WaitUntilUpgraded` requires the records, the late attestation checks the advice, and two checkers require unique tokens | Stricter. `HasOverlappingRanges` disables only the new check |
| The rolling upgrade keeps the markers' expiry, and the returning owner sets a distant one | As strict for supported releases |
| The controls that left `known_operator_issues_test.go` for restores and mistaken initializations | They run as ordinary tests |
| The new process tests of unattended recovery allow 60 s | Looser than the target of 30 s, which the simulator enforces |
