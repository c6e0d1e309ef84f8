package simulation

// This file holds the steps with which a directed scenario states its expected outcome.

import (
	"fmt"
	"slices"
)

// expectCondition fails the run at its end unless isMet. The run continues until then,
// because a violated promise is the more useful report.
func (s *simulation) expectCondition(isMet bool, format string, values ...any) {
	if !isMet && s.unmetExpectation == "" {
		s.unmetExpectation = fmt.Sprintf("at %.6fs, expected that %s", s.now.Seconds(), fmt.Sprintf(format, values...))
		s.tracef("%s", s.unmetExpectation)
	}
}

func (s *simulation) requireHeld(g *grant) {
	if g.Deadline() == 0 {
		s.failCheck(checkLiveness, "%s did not survive", g)
	}
}

func (s *simulation) expectLost(g *grant) {
	s.expectCondition(g.Deadline() == 0, "%s is reported as lost", g)
}

func (s *simulation) expectGranted(request *lockRequest) {
	s.expectCondition(request.grant != nil, "%s is granted the lock", request.client.name)
}

func (s *simulation) expectWaiting(request *lockRequest) {
	s.expectCondition(request.grant == nil, "%s still waits for the lock", request.client.name)
}

func (s *simulation) expectOwner(groups ...string) {
	owner := s.getScriptNamespace().GetGroup()
	s.expectCondition(slices.Contains(groups, owner), "the owner (%q) is one of %q", owner, groups)
}

func (s *simulation) expectNoLeader(g *group) {
	s.expectCondition(g.findLeader() == nil, "group %s has no leader", g.name)
}

func (s *simulation) expectLeaderOtherThan(g *group, n *node) {
	leader := g.findLeader()
	s.expectCondition(leader != nil && leader.node != n, "group %s has a leader other than %s", g.name, n)
}
