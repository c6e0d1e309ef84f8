package simulation

// NeighborInOrdinaryOverload is one of KnownIssues.
var NeighborInOrdinaryOverload = Scenario{"neighbor-in-ordinary-overload", runNeighborInOrdinaryOverload}

func init() { KnownIssues = append(KnownIssues, NeighborInOrdinaryOverload) }

// runNeighborInOrdinaryOverload checks the result of measureNeighborInOrdinaryOverload against its target.
//
// Expected: the slowest cycle of another identity's client takes at most twice as long as before.
func runNeighborInOrdinaryOverload(s *simulation) {
	electionCount, normalTime, overloadTime := s.measureNeighborInOrdinaryOverload()
	s.finishKnownIssue(overloadTime <= 2*normalTime, "the slowest cycle rises from %s to %s, with %d elections", normalTime, overloadTime, electionCount)
}
