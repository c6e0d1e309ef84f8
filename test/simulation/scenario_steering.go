package simulation

import "time"

// steeringTimeout is the time in which clients and leadership must leave a slow machine.
const steeringTimeout = 5 * time.Second

// startSteeringScript gives each of three replicas a gateway, and returns a holder.
func (s *simulation) startSteeringScript() *grant {
	s.configureScript(3, 1)
	s.hasSeparateGateways, s.embeddedGatewayCount, s.timing.DelegationDuration = false, 3, 15*time.Second
	s.startScript()
	return s.holdLock("a", 10*time.Second)
}

// setMachineDelay delays what each of nodes sends within its region.
func (s *simulation) setMachineDelay(delay time.Duration, nodes ...*node) {
	for _, from := range nodes {
		for _, to := range s.listRegionNodes(from.Region) {
			if to != from {
				s.network.links[from.index][to.index].delay = delay
			}
		}
	}
}

func (g *grant) getGatewayNode() *node { return g.client.connection.gateway.node }

func (s *simulation) requireMovedFrom(held *grant, gateway *node) {
	s.runFor(steeringTimeout)
	if held.getGatewayNode() == gateway {
		s.failCheck(checkLiveness, "the holder still uses %s after %s", gateway, steeringTimeout)
	}
	s.runFor(10 * time.Second)
	s.requireHeld(held)
}

// runSlowGateway delays the messages of a holder's gateway.
//
// Expected: the holder changes gateways within steeringTimeout, and keeps the lock.
func runSlowGateway(s *simulation) {
	held := s.startSteeringScript()
	s.setMachineDelay(40*time.Millisecond, held.getGatewayNode())
	s.requireMovedFrom(held, held.getGatewayNode())
	s.finishScript()
}

// runIsolatedGateway cuts a holder's gateway off from its peers. It still answers its clients.
//
// Expected: the holder changes gateways within steeringTimeout, and keeps the lock.
func runIsolatedGateway(s *simulation) {
	held := s.startSteeringScript()
	s.separateNodes(newNodeSet(held.getGatewayNode()), allNodes, allKinds)
	s.requireMovedFrom(held, held.getGatewayNode())
	s.finishScript()
}

// runSlowLeader slows four successive leaders.
//
// Expected: each hands over once, although the last can do so only to a machine that was slow before.
func runSlowLeader(s *simulation) {
	held := s.startSteeringScript()
	for range 4 {
		leader := s.groups[0].findLeader()
		term := leader.member.Term()
		s.setMachineDelay(40*time.Millisecond, leader.node)
		for range 2 {
			s.runFor(steeringTimeout)
			if next := s.groups[0].findLeader(); next == nil || next == leader || next.member.Term() != term+1 {
				s.failCheck(checkLiveness, "the leader is %v, expected one handover from %s after term %d", next, leader, term)
			}
		}
		s.setMachineDelay(0, leader.node)
		s.runFor(steeringTimeout)
	}
	s.requireHeld(held)
	s.finishScript()
}

// runAllMachinesSlow delays the messages of every machine of a region.
//
// Expected: neither the holder nor the leadership moves.
func runAllMachinesSlow(s *simulation) {
	held := s.startSteeringScript()
	connection, term := held.client.connection, s.groups[0].findLeader().member.Term()
	for _, n := range s.listGateways("a") {
		s.setMachineDelay(s.random.drawDuration(30*time.Millisecond, 50*time.Millisecond), n)
	}
	s.runFor(4 * steeringTimeout)
	if held.client.connection != connection || s.groups[0].findLeader().member.Term() != term {
		s.failCheck(checkLiveness, "the holder or the leadership of term %d moved between equally slow machines", term)
	}
	s.requireHeld(held)
	s.finishScript()
}
