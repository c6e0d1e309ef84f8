# A recovery ignored an unlisted node during an upgrade

**Found by** a review of the [record of unlisted nodes](forgotten-unlisted-nodes.md), and then shown on real processes.

**Symptom.** Machines returned to images from before a group's replacement, with some still on 0.5.0. The replacement reached the voters. A lock had two holders under a
global leader of 0.5.0, and after a rollout of the current file.

**Cause.** The record needs global format version 4, and a leader of 0.5.0 knows nothing of unlisted nodes.

**Fix.** Every release keeps the log frozen while a round awaits a group. An upgraded voter that observes an unlisted node takes the leadership, and starts a round that also awaits
the placeholder group `(unlisted nodes)`. Release 0.5.0 applies those entries alike, and cannot report the placeholder. An upgraded leader does so last,
in a round of its own, once the node's grants have expired. `status` also names unlisted nodes while a real group is awaited.

**Rejected.** Ending no recovery before the upgrade has finished: a power failure during an upgrade would need an operator, and a leader of 0.5.0 would not comply.

**Failed attempt.** Followers requested the leadership as soon as a new leader had sent no version report. Upgraded voters then deposed each other forever.

**Regression.** An independent model-run test found that rebooted voters acknowledged no lease while the placeholder kept the log frozen, so healthy groups lost their `majority` locks.
An upgraded voter now catches up once every real group has reported: `TestRebootedVoterCatchesUpWhileOnlyThePlaceholderIsAwaited`.
Unfreezing the log for the voters of 0.5.0 was rejected, because their leader could end the recovery in that interval.

**Cost.** Only with an unlisted node, before version 4: the recovery ends about 52 s after it stops, instead of 27 s. Until then nothing is taken over, the format stays,
and an intact group needs a fencing quorum too. An upgraded voter must run. Rebooted groups, and rebooted voters of 0.5.0, acknowledge no lease meanwhile, so a lease that needs them ends with its locks.
That remains open: `TestLockSurvivesARebootOfOutdatedVotersBesideAnUnlistedNode` is an expected failure.

**Limit.** If no upgraded voter has logged the placeholder when the wait ends, release 0.5.0 ignores the node. Once it is logged, the recovery [needs an upgraded voter](downgrade-during-a-recovery.md).

**Tests.** `TestLeaderOfThePreviousReleaseEndsNoRecoveryBesideAnUnlistedNode`, `TestVersion3LogRestartsTheWaitForAnUnlistedNodeAfterAnElection` and `TestVersion3LogNeedsNewFencingQuorumsAfterAnElection`.
