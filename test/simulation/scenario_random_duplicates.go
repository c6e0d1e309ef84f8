package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// RandomDuplicates splits the cluster for longer than a recovery takes. One side keeps running. The other gets second
// machines for some of those nodes, and some of its own reboot or return to an image, with that image's configuration file.
//
// Only safety is checked, because the second machines' disks can amount to a lost majority.
var RandomDuplicates = Scenario{"random-duplicates", (*simulation).runRandomDuplicates}

func (s *simulation) runRandomDuplicates() {
	s.configureScript(drawItem(s.random, 3, 3, 5), drawItem(s.random, 1, 3), 1)
	s.policies = []string{drawItem(s.random, "any-peer", "majority", "pinned")}
	s.needsWallClocks, s.hasSpares, s.witnessCount = true, true, 2
	s.startScript()
	if s.random.drawBool(0.7) {
		s.assignHardwareIDs()
	}
	g, image, imageConfig := s.groups[0], s.saveClusterImage(), s.config
	if s.random.drawBool(0.4) {
		imageConfig = s.buildConfigWithout(g.getSpare().Name)
		s.addVotingMember(g, g.getSpare())
		s.removeMembers(g, g.nodes[:1])
	}
	s.runFor(s.random.drawDuration(0, 2*scriptDuration))
	s.holdLock("a", scriptDuration)

	machines := slices.Clone(s.nodes)
	runningSide := newNodeSet(slices.Concat(s.listGateways("a"), s.drawMajority(g), drawSubset(s.random, machines, drawItem(s.random, 0, 0.3, 0.6)))...).
		without(newNodeSet(s.listGateways("b")...))
	s.isolateNodes(runningSide)
	s.addWaiter("b")
	duplicateRate, restartRate := drawItem(s.random, 0.5, 1), drawItem(s.random, 0, 0.5, 1)
	maxInterval := drawItem(s.random, exchangeTime, 2*scriptDuration)
	for _, index := range s.random.Perm(len(machines)) {
		switch n := machines[index]; {
		case len(n.groups) == 0:
		case runningSide.contains(n):
			if s.random.drawBool(duplicateRate) {
				disk := drawItem(s.random, vfs.NewMemory(), n.disk.Clone(), n.disk.Clone(), image[n.index].Clone())
				disk.HardwareIDs = n.disk.HardwareIDs
				s.replaceMachine(n, disk).predecessorPeers = runningSide
			}
		case !s.random.drawBool(restartRate):
		case s.random.drawBool(0.5) || n == g.getSpare():
			s.rebootNodes(n)
		default:
			s.rollBackDisks([]*node{n}, image, true)
			n.config = imageConfig
		}
		s.runFor(s.random.drawDuration(0, maxInterval))
	}
	s.runFor(maxAbsence)
	s.healNetwork()
	s.addRemoteContendersFor(2 * scriptDuration)
}

// assignHardwareIDs restarts one node at a time, so that its store records the new ID.
func (s *simulation) assignHardwareIDs() {
	for _, n := range s.nodes {
		n.disk.HardwareIDs = []string{fmt.Sprint("machine-", n.index)}
		n.kill(s.now + exchangeTime)
		s.runFor(time.Second)
	}
}
