# Which recoveries are impossible

Each proof gives two executions. In the first, a test expects some nodes to grant or to keep a lock. In the second, the same action gives two holders or a lower token. Those nodes have the same disks, markers, files,
hardware IDs and messages in both, so they act alike. The second execution uses only faults that Meridian must survive: unbounded delays, splits, disks that return to an image at a reboot, and nodes that move to other machines.
These are arguments by one author, and only the named scenarios were run. [A review](review-of-recovery-limits.md) accepted some of them.

## Locks that are on every running disk

`TestLockSurvivesARebootWithOneReplicaDown`: C is down, B reboots, and A keeps running.

In the second execution, C is only cut off from A. While B seems to boot, B and C elect a leader, commit the holder's release, and grant the lock to another client. B then boots from an image of the instant of the
power cut. If A and B keep their table, they answer reads with the first holder, and later repeat the second holder's token. No clock helps: A's followers promise nothing beyond an election timeout, which is shorter than a boot.
A longer promise would stop B and C whenever A fails.

`TestLockSurvivesNewPodsWithoutMarkers` is the same with no survivor: every volume returns to an image from before a grant.

Both stay lost. The group now serves again without an operator.

## Two holders

| Test | The first execution, which must serve | The second |
|---|---|---|
| `TestRestoreBesideAnUnlistedMajorityGivesOneHolder` | The cluster loses power at the time of the images, and every machine returns | The test. Every reachable disk and file is from that time, and the later member is silent |
| `TestMachinesWithOneHardwareIDGiveOneHolder` | Two replicas reboot | The test. The copies have the same disks and IDs, and the originals are silent |
| `TestCloneWithOneHardwareIDGivesOneHolder` | One replica is down, and another reboots | The test, likewise |
| `TestFalseAttestationOverridesNoMajorityInAGlobalRecovery` | The replacement is really stopped, and the voters may have lost the entries that put the old replica back. Some command must let the cluster serve | The test, with that command. A cut-off node and a stopped one are equally silent |

A rule can prevent the first three only by never recovering without an operator, whose statement is then the assumption. In the fourth, another command would only move the assumption.

## Machines that are not the recorded ones

`TestGroupServesAfterItsPodsMoveToOtherMachines` and `TestClusterWithoutHardwareIDsServesAfterAPowerFailure`: a majority starts from its disks, on machines that nothing identifies as the earlier ones.

In the second execution those disks are copies, and the originals serve a `pinned` namespace behind a split, which needs no message to anyone else. `copies-on-unknown-machines` runs it.

## A power failure of both tiers

`TestCompleteRegionServesAfterAPowerFailureWithADeadReplicaElsewhere`: every machine reboots but one replica R of another group.

In the second execution, every disk is an image. Since those images, the operator has added a member to R's group and removed another, moved the namespace to that group, and made it `pinned`.
R and the new member serve it behind a split. A grant by the complete region is a second one. `images-before-replacement` runs this without the move.

`TestLockSurvivesRebootsOfAllOtherRegionsWithAMachineDownInEach`: the owner keeps running, and needs the acceptors of rebooted groups that reach no global majority.

In the second execution, the owner's region receives nothing for a moment. Meanwhile the other regions, which have a global majority, move those acceptors to new machines. The first machines then boot
from images of the start of that moment. If they acknowledge the owner's lease, it runs forever, while their successors confirm its expiry. Nothing bounds the time of those moves from below.

## A long stop during a split

`TestPinnedNamespaceServesAfterALongStopDuringASplit`: A keeps running, B and C are stopped for 20 s, and the three reach no voter.

In the second execution only A is cut off at first. During those 20 s, the machines of B and C run their nodes from copies of the data directories, with other marker directories, as a container or a trial of new volumes would.
They are a majority of the recorded machines, so they must recover, and after 18.3 s they grant the lock. They then return to their first directories and markers, and the split moves to include them.
If the old markers counted, the three would grant that lock again, with an old token. `old-markers-beside-survivor` runs it, and fails if markers do not expire.

So a marker cannot outlast the wait of a new history, even with a member that never stopped. An attestation gives a second such execution: `images-before-replacement`.

`TestRegionServesAfterALongStopOfItsPeerDuringASplit` is the same for the peer's group, whose other history confirms the expiry of the owner's lease. The old one would then renew a lease that has been taken over.

The first executions could serve if a stop were guaranteed to leave the machine idle, or if the wait of a new history were longer. The first is a new assumption. The second delays every recovery by as much as it extends the marker.

## Not impossible: a witness that reboots quickly

`TestLockSurvivesAWitnessRebootDuringASplit`: the witness and the owner's region have no proof of the global log, and the other region is silent.

If the reboot outlasts the owner's lease, it is impossible. In the second execution the witness has confirmed the expiry to the other region, and returns to an image.

A shorter reboot, as in the test, has a proof, which [was built later](takeover-during-maintenance.md#a-witness-that-reboots-during-a-split). The witness could promise without its log, and the owner count that promise only if it arrives before the same machine's previous one has ended.
The witness has then never been free to confirm. With the default timing this covers reboots of about 10 s at most.
