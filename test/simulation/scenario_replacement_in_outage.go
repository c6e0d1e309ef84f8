package simulation

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
)

func init() {
	Directed = append(Directed, Scenario{"replacement-with-two-regions-lost", runReplacementWithTwoRegionsLost})
}

// runReplacementWithTwoRegionsLost splits two regions from three, and replaces a replica on the larger side.
// One of the two owns the namespace, and still renews its lease under the first terms.
//
// Expected: no terms name the replaced replica, for which `node replace` waits, and a second one can be removed. The holder
// keeps its lock until its peer region changes sides. The takeover then needs no replaced replica.
func runReplacementWithTwoRegionsLost(s *simulation) {
	s.configureScript(3, 1, 1, 1, 1)
	s.witnessCount, s.hasSpares = 2, true
	s.startScript()
	s.startMove("e")
	s.waitForOwner("e")
	s.waitForPromiseExpiry()
	g, held := s.groups[0], s.holdLock("e", scriptDuration)
	s.isolateNodes(s.selectRegion("d").with(s.selectRegion("e")))
	s.moveOperator("b")
	waiter := s.addWaiter("b")
	s.waitForCondition("the spare votes", func() bool {
		s.addSpare(g)
		s.runFor(time.Second)
		return g.isVoting(g.getSpare())
	})
	s.waitForTermsWith(g, g.getSpare(), true)
	for _, removed := range g.nodes[:2] {
		s.removeMembers(g, []*node{removed})
		s.waitForTermsWith(g, removed, false)
		removed.kill(never)
	}
	s.requireHeld(held)
	s.expectWaiting(waiter)
	s.healNetwork()
	s.isolateNodes(s.selectRegion("e"))
	s.waitForGrant(waiter)
	s.expectLost(held)
}

// waitForTermsWith waits until all current and previous terms name the replica of g on n, or until none does.
func (s *simulation) waitForTermsWith(g *group, n *node, isNamed bool) {
	id := quorum.AcceptorID{Node: n.Name, Group: g.name}
	s.waitForCondition("every lease has the changed members", func() bool {
		for _, lease := range directory.IterateLeases(s.directory) {
			for _, terms := range []*meridianv1.LeaseTerms{lease.Terms, lease.PreviousTerms} {
				if terms != nil && quorum.HasAcceptor(terms, id) != isNamed {
					return false
				}
			}
		}
		return true
	})
}
