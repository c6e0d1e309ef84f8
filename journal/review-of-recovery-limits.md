# Which recovery issues became limits

This is a model-run review of [the proofs](recovery-limits.md), by a reviewer that wrote none of them. It looked for a design that passes each expected failure.
An issue became a limit only if the proof holds for every design that meets the other promises. The verdicts come from reading, except where a scenario is named.

## Limits

In each row, the deciding nodes have the same disks, files, hardware IDs and messages in both executions.

| Former test | The execution that must serve | The one in which that is wrong | What is tested now |
|---|---|---|---|
| `TestMachinesWithOneHardwareIDGiveOneHolder` | Two of three replicas reboot | Copies with their IDs start, and the originals serve a `pinned` namespace behind a split | `machines-with-one-hardware-id`: the later holder has the higher token |
| `TestCloneWithOneHardwareIDGivesOneHolder` | One replica is down, and another reboots | One such copy starts, and its original serves with the silent replica | `clone-with-one-hardware-id`: the same. `clone-with-distrusted-hardware-id`: one holder |
| `TestRestoreBesideAnUnlistedMajorityGivesOneHolder` | Every machine returns from a power failure | Every disk and file returns to an image, and a later member serves behind a split | `restore-beside-unlisted-majority`: the higher token |
| `TestGroupServesAfterItsPodsMoveToOtherMachines` | Two of three disks move to new machines | They are copies, and the originals serve behind a split | `attested-copies`, `copies-on-unknown-machines` |
| `TestClusterWithoutHardwareIDsServesAfterAPowerFailure` | Every machine reboots | Every disk is a copy, and the whole original cluster serves behind a split | `power-failure-without-ids`: no grant before the attestation, and one after it |
| `TestCompleteRegionServesAfterAPowerFailureWithADeadReplicaElsewhere` | Every machine reboots but one replica | Every disk is an image. That replica and a later member have since got the namespace, `pinned` | `images-before-replacement`, `TestEveryRegionGrantsAfterAPowerFailureOnceItsMissingMachineIsAttested` |
| `TestRestoreAfterFastClocksRaisesTokens` | A backup is restored at the time T, and nothing else is left | It was restored once before, with fast clocks that read T, and every trace of that is erased | `restore-after-fast-clocks-without-reboot`, `TestInitExceedsTheTokenFloor` |

Three rows need a remark.

- The last gives a repeated token, and not two holders. Its row has two restores, whereas the test had a power failure with clocks an hour fast, and then one restore. That is impossible too.
  The rebooted nodes cannot exclude that a restore happened an hour ago, and that their disks have since returned to images. So their tokens must exceed that restore's, and the test demands the reverse.
- Release 0.6.0 passed the test with one clone, because it waited for an attestation. No design does both that and serve without an operator while one replica is down and another reboots.
- The proof for moved pods covers namespaces without a lease, as in the test. Another region takes the others over, so they do not wait.

## Not proved

These stay known issues.

| Test | Where the proof fails |
|---|---|
| `TestLockSurvivesARebootWithOneReplicaDown`, `TestLockSurvivesNewPodsWithoutMarkers` | The second execution needs the holder's release or expiry, and the holder can tell the difference. If the old history is fenced before its deadline, it could reclaim its grant, as an NFS client does in a grace period. That helps only reboots shorter than the TTL, and needs a new request in every client |
| `TestPinnedNamespaceServesAfterALongStopDuringASplit`, `TestRegionServesAfterALongStopOfItsPeerDuringASplit` | It holds for stops of 30 s or more, because a rebooted majority must serve by then. The threshold of 15 s is this design's |
| `TestLockSurvivesRebootsOfAllOtherRegionsWithAMachineDownInEach` | It needs acceptors that move without the owner's knowledge. Forbidding that would block a takeover after a pod has moved, which is the more common case |
| `TestRebuiltGroupBlocksNoTakeover` | It holds for a rebuild on new machines. On the recorded ones, as in the test, their IDs could show that the old group has ended. That would give two holders wherever a new machine gets its predecessor's ID, which is harmless today |
| `TestStalledGroupBlocksNoOtherTakeover` | It covers disks and process memory. A marker could hold the confirmation |
| `TestPinnedNamespaceServesAfterALateAttestationOfTheRestoredReplica` | Its second execution has a false attestation, which is outside the fault model. The wait is a safeguard |
| `TestFalseAttestationOverridesNoMajorityInAGlobalRecovery` | It shows that some false statement gives two holders, and not that this one must. A second review withdrew it: [without `isPreferredLeaderStopped`](bugs/false-attestation-in-a-recovery.md) the test passes, and the true case needs one more step of the operator |
| `TestGlobalRecoveryEndsWithWrongWallClocks` | If both tiers may have lost entries, the voters cannot tell which clock is wrong, and either choice can lower tokens. In the test two groups are intact, and a design could keep a bound on all tokens in every group |
| `TestTakeoverIsOnTimeAfterALongStopOfTheVoters` | The wait of 24.4 s covers a longer validity that only the stopped region may know of. It exceeds a takeover's bound by construction. A design could let such a change take effect only once every group has it |
| `lockAtLeastForEndsBeforeTheNextRun` | A clock that may be 10% fast must count 15.4 minutes for 14, so no design passes that test. But the prolongation of 22% instead of 10% is this design's |
