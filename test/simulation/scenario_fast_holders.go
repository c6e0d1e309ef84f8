package simulation

import (
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func init() {
	LongDirected = append(LongDirected,
		Scenario{"cut-after-change-to-fast", runCutAfterChangeToFast},
		Scenario{"takeover-after-change-of-fast-lease", runTakeoverAfterChangeOfFastLease},
		Scenario{"one-way-cut-keeps-remote-holders", runOneWayCutKeepsRemoteHolders},
		Scenario{"short-max-ttl-under-stalls", runShortMaxTTLUnderStalls},
		Scenario{"acquisition-during-fast-takeover", runAcquisitionDuringFastTakeover},
		Scenario{"fast-move-during-stall", runFastMoveDuringStall},
		Scenario{"takeover-around-fast-move", runTakeoverAroundFastMove},
	)
}

// holdLocks gives each lock its own client, so that the phases of their renewals differ.
func (s *simulation) holdLocks(region string, ttl time.Duration) (held []*grant) {
	for _, name := range []string{"h1", "h2", "h3", "h4", "h5", "h6"} {
		request := &lockRequest{client: s.addClient(s.listGateways(region), ttl)}
		request.client.runStep(func() {
			acquisition := &clientcore.Acquisition{Namespace: scriptNamespace, Name: name, Wait: true, WaitForAvailability: true}
			request.client.acquire(acquisition, func(g *grant) { request.grant = g })
		})
		held = append(held, s.waitForGrant(request))
	}
	s.runFor(ttl / 2)
	return held
}

func (s *simulation) finishWithHolders(held []*grant) {
	s.runFor(2 * fastScriptTTL)
	for _, g := range held {
		s.requireHeld(g)
	}
	s.finishScript()
}

// runCutAfterChangeToFast cuts a remote holder off for 4 s, before the namespace has its first secondary.
//
// Expected: it keeps its lock.
func runCutAfterChangeToFast(s *simulation) {
	s.startFastScript("any-peer", true)
	held := s.holdLocks("b", fastScriptTTL)
	s.setScriptPolicy(meridianv1.Policy_POLICY_FAST)
	s.runFor(fastScriptTTL)
	cuts := s.isolateNodes(s.selectRegion("b"))
	s.runFor(4 * time.Second)
	s.removeRules(cuts...)
	s.finishWithHolders(held)
}

// runTakeoverAfterChangeOfFastLease raises the lease to 6 s, or lowers it from 9 s after a transfer, and cuts off the owner.
//
// Expected: remote holders with the TTL that this lease needs keep their locks.
func runTakeoverAfterChangeOfFastLease(s *simulation) {
	s.startFastScript("fast", true)
	duration := drawItem(s.random, 6*time.Second, directory.DefaultFastDuration)
	if duration == directory.DefaultFastDuration {
		s.setFastDuration(9 * time.Second)
		s.runFor(2 * time.Second)
		s.moveNamespace(&meridianv1.MoveNamespace{Name: scriptNamespace, MaxTtlMs: new(uint32(10_000))})
		s.runFor(2 * time.Second)
	}
	s.setFastDuration(duration)
	s.runFor(2 * s.getPromiseTime())
	ttl := drawItem(s.random, directory.GetTakeoverTTL(duration, s.timing.MaxClockDrift), directory.GetMaxTTL(s.directory, s.getScriptNamespace()))
	held := s.holdLocks(s.drawOtherRegion("a", s.waitForCompleteCopy()), ttl)
	s.isolateNodes(s.selectRegion("a"))
	s.finishWithHolders(held)
}

// runOneWayCutKeepsRemoteHolders drops everything that is sent to the owner's region, which may have the global leader.
//
// Expected: remote holders with a TTL of 8 s keep their locks.
func runOneWayCutKeepsRemoteHolders(s *simulation) {
	s.startFastScript("fast", true)
	secondary, owner := s.waitForCompleteCopy(), s.selectRegion("a")
	s.moveGlobalLeader(drawItem(s.random, "a", s.drawOtherRegion("a")))
	held := s.holdLocks(s.drawOtherRegion("a", secondary), 8*time.Second)
	s.dropMessages(^owner, owner, allKinds)
	s.finishWithHolders(held)
}

// runShortMaxTTLUnderStalls stalls the links of an owner whose maximum TTL equals the fast lease, ten times. Every round trip takes 250 ms.
//
// Expected: remote holders keep their locks.
func runShortMaxTTLUnderStalls(s *simulation) {
	s.startFastScript("fast", true)
	for _, links := range s.network.links {
		for i := range links {
			if links[i].delay != 0 {
				links[i].delay = 125 * time.Millisecond
			}
		}
	}
	s.moveNamespace(&meridianv1.MoveNamespace{Name: scriptNamespace, MaxTtlMs: new(clock.ToMilliseconds(directory.DefaultFastDuration))})
	s.runFor(s.getPromiseTime())
	held := s.holdLocks(s.drawOtherRegion("a"), directory.DefaultFastDuration)
	for range 10 {
		s.stallRegion("a")
		s.runFor(s.random.drawDuration(5*time.Second, 6*time.Second))
	}
	s.finishWithHolders(held)
}

// runAcquisitionDuringFastTakeover starts a remote acquisition that does not wait for availability, after the owner is cut off.
//
// Expected: it succeeds.
func runAcquisitionDuringFastTakeover(s *simulation) {
	s.startFastScript("fast", true)
	request := &lockRequest{client: s.addClient(s.listGateways(s.drawOtherRegion("a", s.waitForCompleteCopy())), fastScriptTTL)}
	s.runFor(time.Second)
	s.isolateNodes(s.selectRegion("a"))
	s.runFor(s.random.drawDuration(0, 4*time.Second))
	request.client.runStep(func() {
		request.client.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: scriptLock}, func(g *grant) { request.grant = g })
	})
	s.runFor(8 * time.Second)
	s.expectGranted(request)
	s.finishScript()
}

// runFastMoveDuringStall moves the namespace out of its holders' region. The destination is cut off for 2.5 s at the transfer.
//
// Expected: the holders keep their locks.
func runFastMoveDuringStall(s *simulation) {
	s.startFastScript("fast", true)
	s.waitForCompleteCopy()
	s.moveGlobalLeader("c")
	held := s.holdLocks("a", fastScriptTTL)
	s.startMove("b")
	s.waitForInstant("the transfer commits", func() bool { return s.getScriptNamespace().Group == "b" })
	cuts := s.isolateNodes(s.selectRegion("b"))
	s.runFor(2500 * time.Millisecond)
	s.removeRules(cuts...)
	s.finishWithHolders(held)
}

// runTakeoverAroundFastMove blocks a move, and pauses a local holder while the move is pending or soon after its abort.
// The owner is then cut off, at once or as soon as it has a complete copy.
//
// Expected: the lock has its next holder only after the deadline of the paused one.
func runTakeoverAroundFastMove(s *simulation) {
	s.startFastScript("fast", true)
	s.waitForCompleteCopy()
	s.moveGlobalLeader("c")
	held, waiter, owner := s.holdLock("a", fastScriptTTL), s.queueWaiter("d", scriptLock), s.selectRegion("a")
	s.separateNodes(owner, s.selectRegion("b"), allKinds)
	s.startMove("b")
	s.waitForCondition("the move is pending", func() bool { return s.getScriptNamespace().Move != nil })
	s.takeOverFromPausedHolder(held, waiter)
}

// takeOverFromPausedHolder follows the start of a move from region a that cannot complete.
func (s *simulation) takeOverFromPausedHolder(held *grant, waiter *lockRequest) {
	s.runFor(3 * time.Second)
	if s.random.IntN(3) > 0 {
		s.waitForInstant("the move is aborted", func() bool { return s.getScriptNamespace().Move == nil })
		held.client.pauseUntil(s.now + 2*fastScriptTTL)
		s.waitForCompleteCopy()
	} else {
		held.client.pauseUntil(s.now + 2*fastScriptTTL)
	}
	s.isolateNodes(s.selectRegion("a"))
	s.waitForGrant(waiter)
	s.finishScript()
}
