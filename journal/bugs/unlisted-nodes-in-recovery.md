# A restore beside unlisted nodes gave two holders

**Found by** an independent model-run test of the documented limits, behind a split. A later review showed on real processes that it needed no split.

**Symptom.** A group's replicas were replaced. Every older machine then returned to an image from before that, with its configuration file. Both sides granted a `pinned` lock.

**Cause.** The restored nodes rejected the replacements' connections, because their files omitted them, and recovered as from a power failure. `init` did the same.

**Fix.** A recovery assigns no namespace while an authenticated voter or replica that the file omits tries to connect, nor until its grants have expired. The same holds for a replica on a node that the file lists without that group. `status` names the node.
If the file gains that node instead, the recovery starts a new round, because the earlier reports did not account for it.

**Cost.** A removed voter or replica that was left running delays a recovery until 27 s after it stops, or 76 s after `init`. Gateways do not count, unless they run 0.5.0.

**Open behind a split.** The restored nodes then have the disks, files, hardware IDs and messages that follow a complete power failure, or a first `init`.
The wall clock shows only how long that outage would have been. So any rule must treat both alike. These were rejected:

| Rule | Why not |
|---|---|
| Await an attestation after every such recovery | Every power failure, and every reboot of a one-node cluster, would need an operator. `status` could name no node, so nothing could check the statement |
| A flag of `init` that says that all old nodes are stopped | It verifies nothing either |
| Let a `pinned` group serve only in contact with older nodes | A split would stop a healthy region, and all older nodes may be replaced in time |
| A longer wait | A `pinned` group serves for as long as the split lasts |

The first rule is a fix, if the attestation is true. It was not adopted because of its cost. Without a split, the case also stays open while every running voter has release 0.5.0: only voters end a recovery.

**Tests.** The scenario `restore-beside-unlisted-replica`, `TestOnlyAuthenticatedMembersOfTheClusterAreReportedAsUnlisted` and `TestGlobalRecoveryNamesUnlistedNodes`.
`TestRestoreBesideAnUnlistedMajorityGivesOneHolder` is the expected failure.
