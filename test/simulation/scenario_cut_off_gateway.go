package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/config"
)

// maxCutOffMoveTime leaves half a second of the 1.8 s after which `meridian lock` may stop a command in a fast namespace.
const maxCutOffMoveTime = 1300 * time.Millisecond

func init() {
	Directed = append(Directed,
		Scenario{"fast-holder-on-isolated-leader", func(s *simulation) { runFastHolderOnCutOffGateway(s, true, true) }},
		Scenario{"fast-holder-on-isolated-follower", func(s *simulation) { runFastHolderOnCutOffGateway(s, false, true) }},
		Scenario{"fast-holder-cut-off-from-leader", func(s *simulation) { runFastHolderOnCutOffGateway(s, false, false) }},
		Scenario{"holders-beside-leader-without-input", runHoldersBesideLeaderWithoutInput},
	)
}

// runFastHolderOnCutOffGateway cuts the node of a holder's gateway, which has a replica too, off from all other nodes or
// only from the leader. It still answers its clients.
//
// Expected: the holder changes gateways within maxCutOffMoveTime, and keeps its lock in a fast namespace.
func runFastHolderOnCutOffGateway(s *simulation, isLeader, isIsolated bool) {
	s.configureScript(3, 1, 1)
	s.policies, s.timing, s.clockMode = []string{"fast"}, config.DefaultTiming(), clocksExact
	s.hasSeparateGateways, s.embeddedGatewayCount = false, 3
	s.startScript()
	held := s.holdLock("a", fastScriptTTL)
	leader, followers := s.splitMembers(s.groups[0])
	gateway := followers[0]
	if isLeader {
		gateway = leader
	}
	held.client.followRedirect(gateway.ClientAddress)
	s.runFor(s.random.drawDuration(3*time.Second, 4*time.Second))
	s.expectCondition(held.getGatewayNode() == gateway && slices.Contains(held.client.gateways, leader), "the holder uses %s", gateway)
	if isIsolated {
		s.isolateNodes(newNodeSet(gateway))
	} else {
		s.separateNodes(newNodeSet(gateway), newNodeSet(leader), allKinds)
	}
	s.runFor(maxCutOffMoveTime)
	s.expectCondition(held.getGatewayNode() != gateway, "the holder has left %s", gateway)
	s.runFor(5 * time.Second)
	s.requireHeld(held)
	s.finishScript()
}

// runHoldersBesideLeaderWithoutInput drops all messages from the other nodes to a leader, whose own messages arrive.
// Each gateway has holders.
//
// Expected: no follower's gateway sends its clients away, and all holders keep their locks.
func runHoldersBesideLeaderWithoutInput(s *simulation) {
	s.configureScript(3, 1, 1)
	s.policies, s.timing, s.clockMode = []string{"fast"}, config.DefaultTiming(), clocksExact
	s.hasSeparateGateways, s.embeddedGatewayCount = false, 3
	s.startScript()
	held := s.holdLocks("a", fastScriptTTL)
	leader, followers := s.splitMembers(s.groups[0])
	for index, g := range held {
		g.client.followRedirect(s.groups[0].nodes[index%3].ClientAddress)
	}
	s.runFor(s.random.drawDuration(3*time.Second, 4*time.Second))
	s.dropMessages(allNodes.without(newNodeSet(leader)), newNodeSet(leader), allKinds)
	for range 200 {
		s.runFor(10 * time.Millisecond)
		for _, follower := range followers {
			s.expectCondition(follower.roles[roleGateway].router.GetStatus().Steering.Degradation == "", "%s takes clients", follower)
		}
	}
	s.finishWithHolders(held)
}
