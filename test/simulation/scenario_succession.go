package simulation

// With the default settings, a new history registers beside one that may still run (delegation/succession.go).

import (
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/directory"
)

func init() {
	LongDirected = append(LongDirected, []Scenario{
		{"succession-after-power-failure", runSuccessionAfterPowerFailure},
		{"succession-of-clone", runSuccessionOfClone},
		{"succession-beside-lost-region", runSuccessionBesideLostRegion},
		{"succession-of-shared-machines", runSuccessionOfSharedMachines},
	}...)
}

func (s *simulation) hasSucceeded(g *group) bool {
	return directory.FindGroup(s.directory, g.name).HistoryId != 0
}

// failPowerWithOneDown reboots the replicas of g, of which the first stays down.
func (s *simulation) failPowerWithOneDown(g *group) {
	g.nodes[0].cutPower(time.Hour)
	s.rebootNodes(g.nodes[1:]...)
}

// runSuccessionAfterPowerFailure has the default timing, and no operator. One of the owner's replicas stays down.
//
// Expected: the group registers again within 35 s, gets its namespace back, and later confirms another region's takeover.
func runSuccessionAfterPowerFailure(s *simulation) {
	s.configureScript(3, 3, 3)
	s.timing, s.witnessCount, s.livenessTimeout, s.isUnattended = config.DefaultTiming(), 2, 5*time.Minute, true
	s.startScript()
	s.waitForMachines()
	s.holdLock("a", probeTTL)
	s.failPowerWithOneDown(s.groups[0])
	s.requireWithin(35*time.Second, "the registration", func() {
		s.waitForCondition("the new history registers", func() bool { return s.hasSucceeded(s.groups[0]) })
	})
	s.waitForOwner("a")
	s.startMove("b")
	s.waitForOwner("b")
	s.runFor(scriptDuration)
	s.isolateNodes(s.selectRegion("b"))
	s.holdLock("c", scriptDuration)
	s.finishScript()
}

// runSuccessionOfClone cuts off b0 and b1, which keep running. A clone of b0 and b2 register as group b. Just after that,
// the owner reaches only the originals, and learns no new terms.
//
// Expected: the clone's side confirms no expiry for the originals, so the holder keeps the lock.
func runSuccessionOfClone(s *simulation) {
	s.startCloneScript("any-peer", 1, 3, 1)
	g, owner := s.groups[1], s.selectRegion("a")
	held, originals := s.holdLockWithLeaderInMajority(g), newNodeSet(g.nodes[:2]...)
	replica := newNodeSet(s.groups[0].nodes...)
	s.separateNodes(originals, ^originals.with(replica), allKinds)
	s.dropMessages(allNodes, originals.with(replica), kindDirectory)
	s.dropMessages(originals, replica, kindLeaseRequest) // The voters would learn that their history still runs.
	s.startClone(g.nodes[0], originals.with(replica))
	s.waitForCondition("the clone's history registers", func() bool { return s.hasSucceeded(g) })
	s.isolateNodes(originals.with(owner))
	s.expectNoGrantInRegionC(held)
}

// runSuccessionBesideLostRegion cuts off the owner while region b loses power. One of b's replicas stays down.
//
// Expected: group b does not register as a successor, so the return of that replica completes the takeover.
func runSuccessionBesideLostRegion(s *simulation) {
	s.startCloneScript("any-peer", 3, 3, 3)
	g := s.groups[1]
	s.holdLock("a", scriptDuration)
	s.isolateNodes(s.selectRegion("a"))
	s.failPowerWithOneDown(g)
	s.runFor(8 * scriptDuration)
	g.nodes[0].start()
	s.holdLock("c", scriptDuration)
}

// runSuccessionOfSharedMachines cuts the power of a region whose machines host two groups. One machine stays down.
//
// Expected: both groups register again, without an operator.
func runSuccessionOfSharedMachines(s *simulation) {
	s.configureScript(3, 3, 3)
	s.witnessCount, s.hasSharedNodes, s.isUnattended = 2, true, true
	s.startScript()
	s.waitForMachines()
	s.holdLock("a", scriptDuration)
	s.failPowerWithOneDown(s.groups[0])
	s.waitForCondition("both groups register", func() bool {
		return s.hasSucceeded(s.groups[0]) && s.hasSucceeded(s.findGroup(formatSecondGroup("a")))
	})
	s.finishScript()
}
