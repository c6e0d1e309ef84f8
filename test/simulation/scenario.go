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
var Randomized = []Scenario{Random, RandomRejoins, RandomMistakes, RandomRollbacks, RandomOutages, RandomOverload, RandomElections, RandomAgents, RandomPrefixWatches}

// Directed lists the scenarios for sequences of faults that Random rarely draws.
var Directed = []Scenario{
	{"forgotten-entry", (*simulation).runForgottenEntry},
	{"forgotten-vote", (*simulation).runForgottenVote},
	{"lost-snapshot", (*simulation).runLostSnapshot},
	{"floor-of-destroyed-member", (*simulation).runFloorOfDestroyedMember},
	{"floor-of-learner", (*simulation).runFloorOfLearner},
	{"reinitialized-group", (*simulation).runReinitializedGroup},
	{"lost-majority", (*simulation).runLostMajority},
	{"commit-between-replies", (*simulation).runCommitBetweenReplies},
	{"repeated-campaign", (*simulation).runRepeatedCampaign},

	{"data-loss-during-rejoin", (*simulation).runDataLossDuringRejoin},
	{"rejoin-known-only-to-leader", (*simulation).runRejoinKnownOnlyToLeader},
	{"paused-rejoin", (*simulation).runPausedRejoin},
	{"rejoin-at-deposed-leader", (*simulation).runRejoinAtDeposedLeader},
	{"uncommitted-rejoin", (*simulation).runUncommittedRejoin},
	{"reset-progress", (*simulation).runResetProgress},
	{"removal-known-only-to-removed", (*simulation).runRemovalKnownOnlyToRemovedMember},
	{"divergent-log-in-recovery", (*simulation).runDivergentLogInRecovery},

	{"disk-behind-marker", (*simulation).runDiskBehindMarker},
	{"restart-below-floor", (*simulation).runRestartBelowFloor},
	{"returning-machine", (*simulation).runReturningMachine},

	{"deposed-leader", (*simulation).runDeposedLeader},
	{"exit-behind-agent", (*simulation).runExitBehindAgent},
	{"dead-holder", (*simulation).runDeadHolder},
	{"dead-holder-under-elections", (*simulation).runDeadHolderUnderElections},
	{"dead-holder-under-restarts", (*simulation).runDeadHolderUnderRestarts},
	{"renewals-missed-by-successor", (*simulation).runRenewalsMissedBySuccessor},
	{"renewals-of-removed-voters", (*simulation).runRenewalsOfRemovedVoters},
	{"frozen-waiters", (*simulation).runFrozenWaiters},
	{"frozen-waiters-after-move", (*simulation).runFrozenWaitersAfterMove},
	{"skipped-waiter", (*simulation).runSkippedWaiter},
	{"elector-rules", (*simulation).runElectorRules},
	{"bad-electors", (*simulation).runBadElectors},
	{"oversubscribed-lock", (*simulation).runOversubscribedLock},
	{"repeated-elections", (*simulation).runRepeatedElections},
	{"renewal-during-expiry", (*simulation).runRenewalDuringExpiry},

	{"slow-gateway", (*simulation).runSlowGateway},
	{"isolated-gateway", (*simulation).runIsolatedGateway},
	{"slow-leader", (*simulation).runSlowLeader},
	{"all-machines-slow", (*simulation).runAllMachinesSlow},

	{"nearest-failover", (*simulation).runNearestFailover},
	{"cut-off-owner", (*simulation).runCutOffOwner},
	{"holder-of-lapsing-owner", (*simulation).runHolderOfLapsingOwner},
	{"renewal-races-revocation", (*simulation).runRenewalRacesRevocation},
	{"stale-revocation", (*simulation).runStaleRevocation},
	{"renewal-after-takeover", (*simulation).runRenewalAfterTakeover},
	{"shorter-duration", (*simulation).runShorterDuration},
	{"added-acceptor", (*simulation).runAddedAcceptor},
	{"returning-owner", (*simulation).runReturningOwner},

	{"split-without-voters", (*simulation).runSplitWithoutVoters},
	{"takeover-with-machines-down", (*simulation).runTakeoverWithMachinesDown},
	{"minority-of-acceptors", (*simulation).runMinorityOfAcceptors},
	{"forgotten-confirmation", (*simulation).runForgottenConfirmation},
	{"confirmation-of-lost-log", (*simulation).runConfirmationOfLostLog},
	{"rebuilt-peer", (*simulation).runRebuiltPeer},
	{"unstored-revocation", (*simulation).runUnstoredRevocation},

	{"stale-source", (*simulation).runStaleSource},
	{"split-during-move", (*simulation).runSplitDuringMove},
	{"abort-causes", (*simulation).runAbortCauses},
	{"abandoned-move", (*simulation).runAbandonedMove},
	{"restarted-leader-behind-split", (*simulation).runRestartedLeaderBehindSplit},
	{"delayed-surrender", (*simulation).runDelayedSurrender},
	{"deletion-under-elections", (*simulation).runDeletionUnderElections},
	{"lapsing-destination", (*simulation).runLapsingDestination},
	{"revoked-destination", (*simulation).runRevokedDestination},
}

// LongDirected lists the directed scenarios that outlast a default lease or the wait of a new global log.
var LongDirected = slices.Concat(directedOutages, directedMistakes, directedRollbacks, directedReconfigurations)
