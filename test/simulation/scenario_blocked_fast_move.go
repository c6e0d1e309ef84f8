package simulation

import "time"

// TakeoverAfterLateAbort is among KnownIssues.
var TakeoverAfterLateAbort = Scenario{"takeover-after-late-abort", runTakeoverAfterLateAbort}

func init() {
	KnownIssues = append(KnownIssues, TakeoverAfterLateAbort)
	LongDirected = append(LongDirected,
		Scenario{"takeover-after-blocked-fast-move", runTakeoverAfterBlockedFastMove},
		Scenario{"takeover-around-extended-fast-move", runTakeoverAroundExtendedFastMove},
	)
}

// runTakeoverAfterBlockedFastMove moves a namespace with a local holder to a region that it cannot reach.
// The owner is cut off while the move is pending, or just after its abort.
//
// Expected: remote holders keep their locks.
func runTakeoverAfterBlockedFastMove(s *simulation) {
	s.startFastScript("fast", true)
	secondary := s.waitForCompleteCopy()
	destination := s.drawOtherRegion("a", secondary)
	s.moveGlobalLeader(secondary)
	s.holdLock("a", fastScriptTTL)
	held := s.holdLocks(secondary, fastScriptTTL)
	cuts := s.separateNodes(s.selectRegion("a"), s.selectRegion(destination), allKinds)
	s.startMove(destination)
	s.waitForCondition("the move is pending", func() bool { return s.getScriptNamespace().Move != nil })
	s.runFor(2 * time.Second)
	if s.random.IntN(2) == 0 {
		s.waitForInstant("the move is aborted", func() bool { return s.getScriptNamespace().Move == nil })
		s.removeRules(cuts...)
	}
	s.isolateNodes(s.selectRegion("a"))
	s.finishWithHolders(held)
}

// runTakeoverAroundExtendedFastMove is runTakeoverAroundFastMove for a move that is blocked only once it has ended the secondary.
func runTakeoverAroundExtendedFastMove(s *simulation) {
	s.startFastScript("fast", true)
	s.waitForCompleteCopy()
	s.moveGlobalLeader("c")
	held, waiter := s.holdLock("a", fastScriptTTL), s.queueWaiter("d", scriptLock)
	s.startMove("b")
	s.waitForInstant("the secondary ends", func() bool { return s.getScriptNamespace().Secondary == nil })
	s.separateNodes(s.selectRegion("a"), s.selectRegion("b"), allKinds)
	s.takeOverFromPausedHolder(held, waiter)
}

// runTakeoverAfterLateAbort blocks a move with a local holder once its destination has a first copy. The owner is cut off after the abort.
//
// Expected: a remote holder keeps its lock.
func runTakeoverAfterLateAbort(s *simulation) {
	s.startFastScript("fast", true)
	secondary := s.waitForCompleteCopy()
	destination := s.drawOtherRegion("a", secondary)
	s.moveGlobalLeader(secondary)
	s.holdLock("a", fastScriptTTL)
	held := s.holdLocks(secondary, fastScriptTTL)[0]
	s.startMove(destination)
	s.waitForInstant("the secondary ends", func() bool { return s.getScriptNamespace().Secondary == nil })
	cuts := s.separateNodes(s.selectRegion("a"), s.selectRegion(destination), allKinds)
	s.waitForInstant("the move is aborted", func() bool { return s.getScriptNamespace().LastAbort != nil })
	s.removeRules(cuts...)
	s.requireHeld(held)
	s.isolateNodes(s.selectRegion("a"))
	s.runFor(2 * fastScriptTTL)
	s.finishKnownIssue(held.Deadline() != 0, "a remote holder lost its lock in a takeover after an aborted move")
}
