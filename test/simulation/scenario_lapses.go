package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func init() {
	LongDirected = append(LongDirected, Scenario{"repeated-lapses", runRepeatedLapses}, Scenario{"occasional-lapses", runOccasionalLapses},
		Scenario{"crossed-one-way-cuts", runCrossedOneWayCuts}, Scenario{"raised-durations", runRaisedDurations})
}

// startLapseScript uses the default timing and exact clocks, under which a cut of 17 s ends the lease but not its promises.
func (s *simulation) startLapseScript() {
	s.configureOutages(3)
	s.policies = []string{drawItem(s.random, "any-peer", "majority")}
	s.timing.FailbackHoldDown, s.timing.MaxClockDrift, s.wanDelay = time.Minute, clock.Drift(0.1), 40*time.Millisecond
	s.clockMode, s.hasSharedNodes = clocksExact, false
	s.startScript()
	s.runFor(s.getPromiseTime())
}

func (s *simulation) cutOwnerBriefly(cutDuration, healedDuration time.Duration) {
	cuts := s.isolateNodes(s.selectRegion("a"))
	s.runFor(cutDuration)
	s.removeRules(cuts...)
	s.runFor(healedDuration)
}

// runRepeatedLapses cuts off the owner for 16 s in every 20 s.
//
// Expected: another region has the namespace after the second cut, and keeps it until region a is stable.
func runRepeatedLapses(s *simulation) {
	s.startLapseScript()
	for cutCount := 1; cutCount <= 6; cutCount++ {
		if s.cutOwnerBriefly(16*time.Second, 4*time.Second); cutCount == 1 {
			s.expectOwner("a")
		} else {
			s.expectOwner("b", "c")
		}
	}
	s.runFor(s.timing.FailbackHoldDown + takeoverMargin)
	s.expectOwner("a")
}

// runOccasionalLapses cuts off the owner twice for 16 s, with more than a failback hold-down in between.
//
// Expected: it keeps the namespace.
func runOccasionalLapses(s *simulation) {
	s.startLapseScript()
	s.cutOwnerBriefly(16*time.Second, s.timing.FailbackHoldDown+2*takeoverMargin)
	s.cutOwnerBriefly(16*time.Second, 4*time.Second)
	s.expectOwner("a")
}

// runCrossedOneWayCuts lets the owner send only to region b, and receive only from region c.
//
// Expected: the takeover is on time, although region b promises until the owner changes to dry runs.
func runCrossedOneWayCuts(s *simulation) {
	s.configureOutages(3)
	s.policies = s.policies[:1]
	s.startScript()
	s.runFor(s.getPromiseTime() + s.random.drawDuration(0, time.Second))
	owner := s.selectRegion("a")
	s.dropMessages(owner, allNodes.without(owner).without(s.selectRegion("b")), allKinds)
	s.dropMessages(allNodes.without(owner).without(s.selectRegion("c")), owner, allKinds)
	s.startTakeoverTimer()()
}

// runRaisedDurations raises the duration twice, each time so far that its allowance for drift exceeds the previous promise.
//
// Expected: neither change counts as a lapse, so the lease is not revoked, and the holder keeps the lock.
func runRaisedDurations(s *simulation) {
	s.configureOutages(3)
	s.policies = []string{drawItem(s.random, "any-peer", "fast")}
	s.timing.DelegationDuration, s.timing.FailbackHoldDown, s.timing.MaxClockDrift = scriptDuration, time.Minute, clock.Drift(0.3)
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	for _, duration := range []time.Duration{10 * time.Second, time.Minute} {
		s.setDuration(duration)
		s.runFor(scriptDuration)
		s.setFastDuration(duration)
		for end := s.now + scriptDuration; s.now < end; s.runFor(exchangeTime) {
			lease := directory.FindLease(directory.FindGroup(s.directory, "a"), s.getScriptNamespace().Policy)
			s.expectCondition(!lease.Revoked, "the lease is not revoked")
		}
	}
	s.runFor(25 * time.Second) // A suspension would have lasted until the end of the first raised promise.
	s.requireHeld(held)
}
