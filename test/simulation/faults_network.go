package simulation

import "time"

// cutNodes cuts one or both directions between two sets of nodes.
func (s *simulation) cutNodes(side, otherSide nodeSet, kinds kindSet) {
	end, cutEffect := s.drawFaultEnd(), drawItem(s.random, effectDrop, effectDrop, effectHold)
	directions := [][2]nodeSet{{side, otherSide}, {otherSide, side}}
	for _, direction := range drawItem(s.random, directions, directions, directions[:1], directions[1:]) {
		s.addRuleUntil(end, &rule{from: direction[0], to: direction[1], kinds: kinds, effect: cutEffect})
	}
}

func (s *simulation) cutLink(target *node) {
	peers := s.nodes
	if len(target.groups) > 0 {
		peers = drawItem(s.random, target.groups...).nodes
	}
	s.cutNodes(newNodeSet(target), newNodeSet(drawItem(s.random, peers...)), allKinds)
}

func (s *simulation) cutRegion(target *node) {
	side := s.selectRegion(target.Region)
	s.cutNodes(side, drawItem(s.random, allNodes, allNodes, s.selectRegion(s.drawRegion()))&^side, allKinds)
}

func (s *simulation) cutRandomNodes(*node) {
	side := nodeSet(s.random.Uint64())
	s.cutNodes(side, ^side, allKinds)
}

// cutGlobalQuorum stops the global log, but not the renewal of leases.
func (s *simulation) cutGlobalQuorum(*node) {
	voters := newNodeSet(s.global.nodes...)
	s.cutNodes(voters, voters, raftKinds)
}

// cutMessageKinds makes one part of the protocol lag behind the others.
func (s *simulation) cutMessageKinds(target *node) {
	side := drawItem(s.random, newNodeSet(target), s.selectRegion(target.Region), nodeSet(s.random.Uint64()))
	randomKinds := kindSet(s.random.Uint32()) & allKinds
	s.cutNodes(side, allNodes, drawItem(s.random, randomKinds, randomKinds&kindSet(s.random.Uint32()),
		raftKinds, raftKinds|kindLeaderInfo, kindAppend|kindSnapshot, kindLeaseRequest, kindDirectory))
}

// pauseUnnoticed pauses target until resumeAt. If it is replaced as a leader,
// neither it nor the gateways in uninformed hear of that until some time later.
func (s *simulation) pauseUnnoticed(target *node, uninformed nodeSet, resumeAt time.Duration) {
	end := min(resumeAt+s.timing.RegionalElectionTimeout, s.faultsEndAt)
	target.pauseUntil(resumeAt)
	s.addRuleUntil(end, &rule{from: allNodes, to: newNodeSet(target), kinds: raftKinds, effect: effectDrop})
	s.addRuleUntil(end, &rule{from: allNodes, to: uninformed, kinds: kindLeaderInfo, effect: effectDrop})
}

func (s *simulation) degradeNetwork(effect effect) {
	s.addRuleUntil(drawItem(s.random, s.drawFaultEnd(), s.drawFaultEnd(), s.faultsEndAt), &rule{
		from: allNodes, to: allNodes, kinds: drawItem(s.random, allKinds, kindSet(s.random.Uint32())), effect: effect,
		passProbability: drawItem(s.random, 0.7, 0.9, 0.98),
		maxDelay:        s.random.drawLogDuration(20*time.Millisecond, 20*time.Second),
	})
}
