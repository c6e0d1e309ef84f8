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
// Each run ends with a grant, after a restore if the second machines' disks amount to a lost majority.
var RandomDuplicates = Scenario{"random-duplicates", func(s *simulation) { s.runRandomDuplicates(false) }}

// RandomClones is RandomDuplicates with the default settings, and with one second machine that has its original's hardware ID.
var RandomClones = Scenario{"random-clones", func(s *simulation) { s.runRandomDuplicates(true) }}

func init() { Randomized = append(Randomized, RandomClones) }

func (s *simulation) runRandomDuplicates(needsClone bool) {
	s.configureScript(drawItem(s.random, 3, 3, 5), drawItem(s.random, 1, 3), 1)
	s.policies = []string{drawItem(s.random, "any-peer", "majority", "fast", "pinned")}
	s.needsWallClocks, s.hasSpares, s.witnessCount, s.hasUniqueIDs = true, true, 2, !needsClone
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
	held := s.holdLock("a", scriptDuration)

	machines := slices.Clone(s.nodes)
	runningSide := newNodeSet(slices.Concat(s.listGateways("a"), s.drawMajority(g), drawSubset(s.random, machines, drawItem(s.random, 0, 0.3, 0.6)))...).
		without(newNodeSet(s.listGateways("b")...))
	s.isolateNodes(runningSide)
	waiter := s.addWaiter("b")
	duplicateRate, restartRate := drawItem(s.random, 0.5, 1), drawItem(s.random, 0, 0.5, 1)
	maxInterval := drawItem(s.random, exchangeTime, 2*scriptDuration)
	for _, index := range s.random.Perm(len(machines)) {
		switch n := machines[index]; {
		case len(n.groups) == 0:
		case runningSide.contains(n):
			if s.random.drawBool(duplicateRate) {
				disk := drawItem(s.random, vfs.NewMemory(), n.disk.Clone(), n.disk.Clone(), image[n.index].Clone())
				disk.HardwareIDs = n.disk.HardwareIDs
				startMachine := s.replaceMachine
				if needsClone {
					startMachine, needsClone = s.startSecondMachine, false
					n.recordDiscardedHistory() // The clone may start a history beside its original's, so their logs differ.
				}
				startMachine(n, disk).predecessorPeers = runningSide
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
	if waiter.grant != nil {
		s.countEvent("grants on the second machines' side")
	}
	if held.Deadline() != 0 {
		s.countEvent("locks kept on the running side")
	}
	s.healNetwork()
	s.addRemoteContendersFor(2 * scriptDuration)

	for _, c := range s.clients {
		c.runStep(func() { c.core.Close(nil) })
	}
	s.requireGrantAfterDuplicates()
}

// requireGrantAfterDuplicates compares a new token with those of both sides. The operator intervenes only until there
// is one: by stopping the first machines and attesting what status names, and then by a restore.
func (s *simulation) requireGrantAfterDuplicates() {
	isGranted := func(timeout time.Duration, event string) bool {
		contender := s.addContender("b")
		for deadline := s.now + timeout; contender.grant == nil && s.now < deadline; {
			s.runFor(time.Second)
		}
		if contender.grant != nil {
			s.countEvent(event)
		}
		return contender.grant != nil
	}
	if isGranted(maxAbsence, "grants while nodes run twice") {
		return
	}
	for _, n := range s.nodes {
		if n.predecessor != nil {
			n.predecessor.destroy()
			n.predecessor, n.predecessorPeers = nil, 0
			n.recordDiscardedHistory() // The remaining disk lacks what the first machine has written since the copy.
		}
	}
	reloadConfig(s.nodes, s.config)
	s.pollUntil(repairInterval, func() bool {
		s.attestAwaitedNodes()
		return false
	})
	if isGranted(s.getRecoveryTime(), "grants after the first machines have stopped") {
		return
	}
	if !slices.ContainsFunc(s.groups, lacksLog) && !slices.ContainsFunc(s.groups, s.hasLostMajority) {
		s.failCheck(checkLiveness, "no lock is granted, although each group has a majority of its disks: %v", s.checkMembersVote())
	}
	s.restoreCluster(restorePlan{})
	if !isGranted(2*s.getRecoveryTime(), "grants only after a restore") {
		s.failCheck(checkLiveness, "the restored cluster grants nothing")
	}
}

// assignHardwareIDs restarts one node at a time, so that its store records the new ID.
func (s *simulation) assignHardwareIDs() {
	for _, n := range s.nodes {
		n.disk.HardwareIDs = []string{fmt.Sprint("machine-", n.index)}
		n.kill(s.now + exchangeTime)
		s.runFor(time.Second)
	}
}
