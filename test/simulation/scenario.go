package simulation

// Scenario is a fault schedule. The seed chooses whatever it leaves open.
type Scenario struct {
	Name string
	run  func(*simulation)
}

// Random draws the topology, the workload and the faults from the seed.
var Random = Scenario{"random", (*simulation).runRandomFaults}

// Directed lists the scenarios for sequences of faults that Random rarely draws.
var Directed = []Scenario{
	{"forgotten-entry", (*simulation).runForgottenEntry},
	{"forgotten-vote", (*simulation).runForgottenVote},
	{"lost-snapshot", (*simulation).runLostSnapshot},
	{"floor-of-destroyed-member", (*simulation).runFloorOfDestroyedMember},
	{"floor-of-learner", (*simulation).runFloorOfLearner},
	{"reinitialized-group", (*simulation).runReinitializedGroup},
	{"quorum-lost-during-rejoin", (*simulation).runQuorumLostDuringRejoin},

	{"deposed-leader", (*simulation).runDeposedLeader},
	{"dead-holder", (*simulation).runDeadHolder},
	{"repeated-elections", (*simulation).runRepeatedElections},
	{"renewal-during-expiry", (*simulation).runRenewalDuringExpiry},

	{"cut-off-owner", (*simulation).runCutOffOwner},
	{"renewal-races-revocation", (*simulation).runRenewalRacesRevocation},
	{"renewal-after-takeover", (*simulation).runRenewalAfterTakeover},
	{"shorter-duration", (*simulation).runShorterDuration},
	{"added-voter", (*simulation).runAddedVoter},
	{"returning-owner", (*simulation).runReturningOwner},

	{"stale-source", (*simulation).runStaleSource},
	{"delayed-surrender", (*simulation).runDelayedSurrender},
	{"deletion-under-elections", (*simulation).runDeletionUnderElections},
	{"lapsing-destination", (*simulation).runLapsingDestination},
	{"revoked-destination", (*simulation).runRevokedDestination},
}
