package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/protocol"
)

// RandomLockModes is RandomPrefixWatches, in which most acquisitions are shared or ask for permits.
var RandomLockModes = Scenario{"random-lock-modes", func(s *simulation) {
	s.hasLockModes = true
	RandomPrefixWatches.run(s)
}}

// RandomSecondaryModes is RandomSecondaries with such acquisitions.
var RandomSecondaryModes = Scenario{"random-secondary-modes", func(s *simulation) {
	s.hasLockModes = true
	RandomSecondaries.run(s)
}}

func init() {
	Randomized = append(Randomized, RandomLockModes, RandomSecondaryModes)
	Directed = append(Directed,
		Scenario{"writer-among-readers", runWriterAmongReaders},
		Scenario{"frozen-writer-among-readers", runFrozenWriterAmongReaders},
		Scenario{"permits-through-move-and-takeover", runPermitsThroughMoveAndTakeover})
}

// drawMode draws nothing unless the run has modes. Each lock favors one mode, so that its grants often overlap.
func (s *simulation) drawMode(name string, lockCount int) protocol.Mode {
	switch {
	case !s.hasLockModes || s.random.drawBool(0.2):
		return protocol.ModeExclusive
	case lockCount == 1 && s.random.drawBool(map[bool]float64{true: 0.85, false: 0.1}[name == lockNames[1]]):
		return protocol.NewMode(false, drawItem[uint32](s.random, 1, 2, 3, 3, 3, 3))
	default:
		return protocol.ModeShared
	}
}

func newScriptAcquisition(mode protocol.Mode) *clientcore.Acquisition {
	return &clientcore.Acquisition{Namespace: scriptNamespace, Name: scriptLock, Mode: mode, Wait: true, WaitForAvailability: true}
}

// repeatAcquisitions makes a new client in region hold the script's lock for holdTime, again and again until isDone.
func (s *simulation) repeatAcquisitions(region string, mode protocol.Mode, holdTime time.Duration, isDone *bool, onGrant func(*grant)) {
	c := s.addClient(s.listGateways(region), scriptDuration)
	var acquireNext func()
	acquireNext = func() {
		c.acquire(newScriptAcquisition(mode), func(g *grant) {
			onGrant(g)
			c.runStepAt(s.now+holdTime, func() {
				if g.release(""); !*isDone {
					acquireNext()
				}
			})
		})
	}
	c.runStepAt(s.now+s.random.drawDuration(0, holdTime), acquireNext)
}

func (s *simulation) countScriptHolders() int {
	return len(s.getHistory(scriptNamespace).listHolders(scriptLock))
}

// runWriterAmongReaders has readers whose grants always overlap, and then one writer.
//
// Expected: the writer waits only for the readers that came before it, and the readers behind it then enter together.
func runWriterAmongReaders(s *simulation) {
	const readerCount, holdTime = 12, 2 * time.Second
	s.configureScript(3, 1)
	s.startScript()
	isDone := false
	for index := range readerCount {
		s.repeatAcquisitions(formatRegion(index%2), protocol.ModeShared, holdTime, &isDone, func(*grant) {})
	}
	s.runFor(3 * holdTime)
	writer, requestedAt := s.addClient(s.listGateways("b"), scriptDuration), s.now
	var written *grant
	writer.runStep(func() { writer.acquire(newScriptAcquisition(protocol.ModeExclusive), func(g *grant) { written = g }) })
	s.waitForCondition("the writer gets the lock", func() bool { return written != nil })
	if waitTime := s.now - requestedAt; waitTime > holdTime+time.Second {
		s.failCheck(checkLiveness, "the writer waited for %s, but each reader holds the lock for %s", waitTime, holdTime)
	}
	s.runFor(time.Second) // The readers become stale, so they need offers.
	writer.runStep(func() { written.release("") })
	if s.runFor(protocol.ProbeTimeout); s.countScriptHolders() != readerCount {
		s.failCheck(checkLiveness, "%d of %d readers hold the lock %s after the writer", s.countScriptHolders(), readerCount, protocol.ProbeTimeout)
	}
	isDone = true
	s.finishScript()
}

// runFrozenWriterAmongReaders freezes a writer that waits for a long reader.
//
// Expected: a later reader enters after one probe, not after half of the writer's TTL.
func runFrozenWriterAmongReaders(s *simulation) {
	s.configureScript(3, 1)
	s.startScript()
	var grants []*grant
	startAcquisition := func(mode protocol.Mode) *client {
		c := s.addClient(s.listGateways("a"), scriptDuration)
		c.runStep(func() { c.acquire(newScriptAcquisition(mode), func(g *grant) { grants = append(grants, g) }) })
		return c
	}
	startAcquisition(protocol.ModeShared)
	s.waitForCondition("the first reader gets the lock", func() bool { return len(grants) == 1 })
	writer := startAcquisition(protocol.ModeExclusive)
	s.runFor(300 * time.Millisecond) // A waiter that was heard more recently is probed later.
	writer.isStopped = true
	startAcquisition(protocol.ModeShared)
	if s.runFor(protocol.ProbeTimeout + 300*time.Millisecond); len(grants) != 2 {
		s.failCheck(checkLiveness, "a frozen writer keeps a reader from a lock that only a reader holds")
	}
	for _, g := range grants {
		g.client.runStep(func() { g.release("") })
	}
	s.finishScript()
}

// runPermitsThroughMoveAndTakeover has more clients than permits while the namespace moves, and is then taken over.
//
// Expected: after each step all permits are held again, and the checks of every run find no shared slot.
func runPermitsThroughMoveAndTakeover(s *simulation) {
	const permitCount = 3
	s.configureScript(3, 1, 1)
	s.startScript()
	isDone, grantCount := false, 0
	for index := range 3 * permitCount {
		s.repeatAcquisitions(formatRegion(index%3), protocol.NewMode(false, permitCount), time.Second, &isDone, func(*grant) { grantCount++ })
	}
	for _, runStep := range []func(){
		func() {},
		func() { s.startMove("c"); s.waitForOwner("c") },
		func() {
			s.isolateNodes(s.selectRegion("c"))
			s.waitForCondition("another region takes over", func() bool { return s.directory.Namespaces[0].Group != "c" })
		},
	} {
		runStep()
		expectedCount := grantCount + 2*permitCount
		s.waitForCondition("all permits are held again", func() bool { return grantCount >= expectedCount && s.countScriptHolders() == permitCount })
	}
	isDone = true
	s.finishScript()
}
