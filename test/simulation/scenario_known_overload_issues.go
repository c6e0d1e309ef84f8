package simulation

import "time"

// NeighborInOrdinaryOverload is one of KnownIssues.
var NeighborInOrdinaryOverload = Scenario{"neighbor-in-ordinary-overload", runNeighborInOrdinaryOverload}

// LocalLatencyAtRemoteOverloadOnset is one of KnownIssues.
var LocalLatencyAtRemoteOverloadOnset = Scenario{"local-latency-at-remote-overload-onset", runLocalLatencyAtRemoteOverloadOnset}

func init() {
	KnownIssues = append(KnownIssues, NeighborInOrdinaryOverload, LocalLatencyAtRemoteOverloadOnset)
}

// runNeighborInOrdinaryOverload checks the result of measureNeighborInOrdinaryOverload against its target.
//
// Expected: the slowest cycle of another identity's client takes at most twice as long as before.
func runNeighborInOrdinaryOverload(s *simulation) {
	electionCount, normalTime, overloadTime := s.measureNeighborInOrdinaryOverload()
	s.finishKnownIssue(overloadTime <= 2*normalTime, "the slowest cycle rises from %s to %s, with %d elections", normalTime, overloadTime, electionCount)
}

// runLocalLatencyAtRemoteOverloadOnset overloads the owner from another region, as one does that returns after a takeover.
//
// Expected: from the first moment, the slowest cycle of the owner's own client takes at most twice as long as before.
func runLocalLatencyAtRemoteOverloadOnset(s *simulation) {
	const phaseDuration = 2 * time.Second
	s.startFloodScript(3)
	s.capacity = slowOwnerCapacity
	local := s.startNeighbor("a")
	s.runFor(phaseDuration)
	local.slowestCycleTime = 0
	s.runFor(phaseDuration)
	normalTime, previousCount := local.slowestCycleTime, s.result.Counters["elections"]
	stopOverload := s.startOrdinaryOverload("b", buildFirstGet)
	s.runFor(phaseDuration)
	stopOverload()
	s.finishKnownIssue(local.slowestCycleTime <= 2*normalTime, "the slowest local cycle rises from %s to %s, with %d elections",
		normalTime, local.slowestCycleTime, s.result.Counters["elections"]-previousCount)
}
