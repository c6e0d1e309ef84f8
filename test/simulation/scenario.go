package simulation

import "slices"

// Scenario is a fault schedule. The seed chooses whatever it leaves open.
type Scenario struct {
	Name string
	run  func(*simulation)
}

// Random draws the topology, the workload and the faults from the seed.
var Random = Scenario{"random", (*simulation).runRandomFaults}

// RandomRejoins concentrates crashes and data loss in the rejoins of one group of either tier.
var RandomRejoins = Scenario{"random-rejoins", (*simulation).runRandomRejoins}

// RandomMistakes draws restores, reinitializations and rollbacks by a careless operator.
var RandomMistakes = Scenario{"random-mistakes", (*simulation).runRandomMistakes}

// RandomOutages draws faults that outlast a lease, and checks availability during them.
var RandomOutages = Scenario{"random-outages", (*simulation).runRandomOutages}

// RandomOverload draws a flood by one identity, and checks that it harms no other.
var RandomOverload = Scenario{"random-overload", (*simulation).runRandomOverload}

// RandomElections draws the faults of Random, while the members of an election set come and go.
var RandomElections = Scenario{"random-elections", (*simulation).runRandomElections}

// Randomized lists the scenarios that draw their faults from the seed.
var Randomized = []Scenario{Random, RandomRejoins, RandomMistakes, RandomRollbacks, RandomDuplicates, RandomOutages, RandomOverload, RandomElections, RandomAgents, RandomPrefixWatches}

// Directed lists the scenarios for sequences of faults that Random rarely draws.
var Directed = []Scenario{
	{"forgotten-entry", runForgottenEntry},
	{"forgotten-vote", runForgottenVote},
	{"lost-snapshot", runLostSnapshot},
	{"floor-of-destroyed-member", runFloorOfDestroyedMember},
	{"floor-of-learner", runFloorOfLearner},
	{"reinitialized-group", runReinitializedGroup},
	{"lost-majority", runLostMajority},
	{"commit-between-replies", runCommitBetweenReplies},
	{"repeated-campaign", runRepeatedCampaign},

	{"data-loss-during-rejoin", runDataLossDuringRejoin},
	{"rejoin-known-only-to-leader", runRejoinKnownOnlyToLeader},
	{"paused-rejoin", runPausedRejoin},
	{"rejoin-at-deposed-leader", runRejoinAtDeposedLeader},
	{"uncommitted-rejoin", runUncommittedRejoin},
	{"reset-progress", runResetProgress},
	{"removal-known-only-to-removed", runRemovalKnownOnlyToRemovedMember},
	{"divergent-log-in-recovery", runDivergentLogInRecovery},

	{"disk-behind-marker", runDiskBehindMarker},
	{"restart-below-floor", runRestartBelowFloor},
	{"returning-machine", runReturningMachine},

	{"deposed-leader", runDeposedLeader},
	{"isolated-deposed-leader", runIsolatedDeposedLeader},
	{"exit-behind-agent", runExitBehindAgent},
	{"dead-holder", runDeadHolder},
	{"dead-holder-under-elections", runDeadHolderUnderElections},
	{"dead-holder-under-restarts", runDeadHolderUnderRestarts},
	{"renewals-missed-by-successor", runRenewalsMissedBySuccessor},
	{"renewals-in-lost-heartbeats", runRenewalsInLostHeartbeats},
	{"renewals-of-removed-voters", runRenewalsOfRemovedVoters},
	{"frozen-waiters", runFrozenWaiters},
	{"frozen-waiters-after-move", runFrozenWaitersAfterMove},
	{"forced-release-after-move", runForcedReleaseAfterMove},
	{"rebooted-destination", runRebootedDestination},
	{"reboot-beside-restarting-voters", runRebootBesideRestartingVoters},
	{"skipped-waiter", runSkippedWaiter},
	{"elector-rules", runElectorRules},
	{"bad-electors", runBadElectors},
	{"oversubscribed-lock", runOversubscribedLock},
	{"repeated-elections", runRepeatedElections},
	{"renewal-during-expiry", runRenewalDuringExpiry},

	{"stalled-poll", runStalledPoll},
	{"lagging-responses", runLaggingResponses},

	{"slow-gateway", runSlowGateway},
	{"isolated-gateway", runIsolatedGateway},
	{"slow-leader", runSlowLeader},
	{"all-machines-slow", runAllMachinesSlow},

	{"nearest-failover", runNearestFailover},
	{"cut-off-owner", runCutOffOwner},
	{"holder-of-expiring-owner", runHolderOfExpiringOwner},
	{"renewal-races-revocation", runRenewalRacesRevocation},
	{"stale-revocation", runStaleRevocation},
	{"renewal-after-takeover", runRenewalAfterTakeover},
	{"shorter-duration", runShorterDuration},
	{"added-acceptor", runAddedAcceptor},
	{"returning-owner", runReturningOwner},

	{"split-without-voters", runSplitWithoutVoters},
	{"takeover-with-machines-down", runTakeoverWithMachinesDown},
	{"minority-of-acceptors", runMinorityOfAcceptors},
	{"forgotten-confirmation", runForgottenConfirmation},
	{"confirmation-of-lost-log", runConfirmationOfLostLog},
	{"confirmation-of-restored-peer", runConfirmationOfRestoredPeer},
	{"confirmation-of-restored-voters", runConfirmationOfRestoredVoters},
	{"rebooted-peers", runRebootedPeers},
	{"rebooted-peers-with-voters", runRebootedPeersWithVoters},
	{"witness-restarts-without-quorum", runWitnessRestartsWithoutQuorum},
	{"rebuilt-peer", runRebuiltPeer},
	{"unstored-revocation", runUnstoredRevocation},

	{"stale-source", runStaleSource},
	{"move-after-clock-setback", runMoveAfterClockSetback},
	{"split-during-move", runSplitDuringMove},
	{"abort-causes", runAbortCauses},
	{"abandoned-move", runAbandonedMove},
	{"restarted-leader-behind-split", runRestartedLeaderBehindSplit},
	{"delayed-ownership-release", runDelayedOwnershipRelease},
	{"delayed-admin-copies", runDelayedAdminCopies},
	{"deletion-under-elections", runDeletionUnderElections},
	{"expiring-destination", runExpiringDestination},
	{"revoked-destination", runRevokedDestination},
}

// LongDirected lists the directed scenarios that outlast a default lease or the wait of a new global log.
var LongDirected = slices.Concat(directedOutages, directedMistakes, directedRollbacks, directedReconfigurations, directedDuplicates, directedMixedImages)
