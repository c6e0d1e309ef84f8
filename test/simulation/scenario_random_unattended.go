package simulation

// The operator of the other random scenarios attests whatever status names, so they cannot notice a new need for one.

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/vfs"
)

var (
	// RandomUnattended is Random without any attestation of a stopped node, and so without the faults that need one.
	RandomUnattended = Scenario{"random-unattended", (*simulation).runRandomUnattended}
	// RandomReverts repeatedly takes a minority of a group down, and reboots the rest or reverts their disks in place.
	// It also rebuilds nodes on other machines, whose first machines then return. Only those are ever attested.
	RandomReverts = Scenario{"random-reverts", (*simulation).runRandomReverts}
)

func init() { Randomized = append(Randomized, RandomUnattended, RandomReverts) }

func (s *simulation) runRandomUnattended() {
	// A power failure of the whole cluster needs every node, with a store that shows its machine.
	attendedNames := []string{"node destruction", "region destruction", "empty disk", "corrupt disk"}
	s.isUnattended, s.hasUniqueIDs = true, true
	s.startRandomRun()
	faultDuration := s.faultsEndAt - s.now
	s.faultsEndAt = time.Hour
	s.waitForMachines()
	for _, n := range s.nodes { // An image from before the record shows neither its machine nor its store.
		n.images = nil
		n.saveDiskImage()
	}
	s.faultsEndAt = s.now + faultDuration
	s.injectFaultsOf(slices.DeleteFunc(slices.Clone(faults), func(kind fault) bool {
		return slices.Contains(attendedNames, kind.name)
	}))
	s.checkRecovery()
}

func (s *simulation) runRandomReverts() {
	s.configureScript(drawItem(s.random, 3, 3, 5), drawItem(s.random, 1, 3), 1)
	s.policies = []string{drawItem(s.random, "any-peer", "majority", "pinned", "pinned")}
	s.witnessCount, s.needsWallClocks, s.isUnattended = drawItem(s.random, 0, 2), true, true
	s.startScript()
	s.startLongHolders()
	s.waitForMachines()
	images := []clusterImage{s.saveClusterImage()}
	for range 1 + s.random.IntN(3) {
		switch g := s.groups[0]; s.random.IntN(5) {
		case 0:
			s.rebootVoters()
		case 1:
			s.revertBesideRebuiltNodes(g, drawItem(s.random, images...))
		default:
			s.revertMembers(drawItem(s.random, g, g, s.groups[1]), drawItem(s.random, images...))
		}
		s.requireUnattendedRecovery()
		for _, g := range s.groups {
			for _, n := range g.nodes {
				n.start()
			}
		}
		s.waitUntil(s.checkMembersVote)
		s.waitForMachines()
		images = append(images, s.saveClusterImage())
	}
}

// stopMinority powers off a random minority of g, and returns the other members.
func (s *simulation) stopMinority(g *group) (others []*node) {
	stoppedCount := drawItem(s.random, (len(g.nodes)-1)/2, s.random.IntN((len(g.nodes)+1)/2))
	for position, index := range s.random.Perm(len(g.nodes)) {
		if n := g.nodes[index]; position < stoppedCount {
			n.cutPower(never)
			s.countEvent("machines down in a recovery")
		} else {
			others = append(others, n)
		}
	}
	return others
}

// revertNode keeps the disk of a machine that is newer than image.
func (s *simulation) revertNode(n *node, image clusterImage) {
	if n.index < len(image) && s.random.drawBool(0.7) {
		s.rollBackDisks([]*node{n}, image, s.random.drawBool(0.8))
	} else {
		n.recordDiscardedHistory()
		s.rebootNodes(n)
	}
	s.runFor(drawItem(s.random, 0, 0, s.random.drawLogDuration(time.Millisecond, 2*scriptDuration)))
}

func (s *simulation) revertMembers(g *group, image clusterImage) {
	others := s.stopMinority(g)
	var cuts []*rule
	if s.random.drawBool(0.4) {
		cuts = s.isolateNodes(newNodeSet(drawSubset(s.random, s.nodes, 0.3)...))
	}
	for _, n := range drawSubset(s.random, others, drawItem(s.random, 0.5, 1)) {
		s.revertNode(n, image)
	}
	s.runFor(s.random.drawDuration(0, 3*scriptDuration))
	s.removeRules(cuts...)
}

func (s *simulation) rebootVoters() {
	s.countEvent("reboots of the voters")
	s.rebootNodes(drawSubset(s.random, s.stopMinority(s.global), drawItem(s.random, 0.5, 1))...)
	s.waitForCondition("the global group commits again", func() bool {
		s.runFor(time.Second)
		return canCommit(s.global.nodes...) && s.directory.Recovery == nil
	})
}

// revertBesideRebuiltNodes moves some members to other machines, without waiting for the record. A majority
// then serves behind a partition, while the other members and the first machines return to image.
func (s *simulation) revertBesideRebuiltNodes(g *group, image clusterImage) {
	s.countEvent("reverts beside rebuilt nodes")
	var firstMachines []*node
	for _, old := range drawSubset(s.random, g.nodes, 0.5) {
		s.waitUntil(s.checkMembersVote)
		old.cutPower(never)
		old.predecessor, old.predecessorPeers = nil, 0
		s.rebuildMachine(old, vfs.NewMemory())
		firstMachines = append(firstMachines, old)
		s.runFor(s.random.drawLogDuration(exchangeTime, time.Second))
	}
	serving := s.drawMajority(g)
	s.serveBehindPartition(serving...)
	for _, n := range slices.Concat(g.nodes, firstMachines) {
		if !slices.Contains(serving, n) {
			s.revertNode(n, image)
			n.start()
		}
	}
	s.runFor(s.random.drawDuration(2*scriptDuration, 6*scriptDuration))
	for _, old := range firstMachines {
		old.destroy()
	}
	for _, n := range g.nodes {
		n.predecessor, n.predecessorPeers = nil, 0
	}
	s.healNetwork()
	// The first machines may have left a log of a higher timeline, by which their successors' stores look replaced.
	if s.runFor(4 * scriptDuration); len(firstMachines) > 0 && g.findLeader() == nil {
		s.countEvent("attestations after two machines ran one node")
		s.attestStopped(s.selectNodes(func(n *node) bool {
			return slices.Contains(g.nodes, n) && slices.ContainsFunc(firstMachines, func(old *node) bool { return old.Name == n.Name })
		})...)
	}
}

// requireUnattendedRecovery requires that each group is registered, and that a lock is granted in the first region.
func (s *simulation) requireUnattendedRecovery() {
	isGranted := false
	s.runFor(time.Second)
	s.addClient(s.listGateways("a"), scriptDuration).probeNamespace(scriptNamespace, func() { isGranted = true })
	s.waitForCondition("a lock is granted without an operator", func() bool { return isGranted })
	s.waitForCondition("each group has a leader with the registered history", func() bool {
		return !slices.ContainsFunc(s.groups, func(g *group) bool {
			leader := g.findLeader()
			return leader == nil || g != s.global && !leader.replica.IsRegistered()
		})
	})
}
