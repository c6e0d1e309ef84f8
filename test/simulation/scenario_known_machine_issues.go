package simulation

import (
	"slices"
	"time"
)

// These scenarios are expected failures in test/knownissues.
var (
	MachinesWithOneHardwareID    = Scenario{"machines-with-one-hardware-id", runMachinesWithOneHardwareID}
	TakeoverDuringRollingRestart = Scenario{"takeover-during-rolling-restart", runTakeoverDuringRollingRestart}
)

// runMachinesWithOneHardwareID starts copies of two disks on machines with the hardware IDs of
// the originals, which serve behind a partition.
//
// Expected: the copies do not grant the lock while the originals' holder has it.
func runMachinesWithOneHardwareID(s *simulation) {
	s.startPinnedScript(3, 1, 1)
	originals := slices.Clone(s.groups[0].nodes[:2])
	s.transferLeadership(s.groups[0], originals[0])
	s.runFor(time.Second)
	held, servingSide := s.holdLock("a", scriptDuration), newNodeSet(slices.Concat(originals, s.listGateways("a"))...)
	s.isolateNodes(servingSide)
	for _, original := range originals {
		s.startSecondMachine(original, original.disk.Clone()).predecessorPeers = servingSide
	}
	s.discardGrantHistory()
	waiter := s.addWaiter("b")
	s.runFor(6 * scriptDuration)
	if s.requireHeld(held); waiter.grant != nil {
		s.failCheck(CheckKnownIssue, "%s overlaps %s", waiter.grant, held)
	}
}

// runTakeoverDuringRollingRestart cuts off the owner while the replicas of region b restart one at a time.
//
// Expected: the namespace is taken over before the restarts end.
func runTakeoverDuringRollingRestart(s *simulation) {
	const restartCount, restartInterval = 20, scriptDuration / 3
	s.configureScript(3, 3, 3)
	s.witnessCount = 2
	s.startScript()
	s.isolateNodes(s.selectRegion("a"))
	waiter := s.addWaiter("c")
	for index := range restartCount {
		s.groups[1].nodes[index%3].kill(s.now + exchangeTime)
		s.runFor(restartInterval)
	}
	s.finishKnownIssue(waiter.grant != nil, "there was no takeover within %s", restartCount*restartInterval)
}
