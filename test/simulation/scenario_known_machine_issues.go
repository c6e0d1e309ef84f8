package simulation

import (
	"slices"
	"time"
)

// MachinesWithOneHardwareID is an expected failure in test/knownissues.
var MachinesWithOneHardwareID = Scenario{"machines-with-one-hardware-id", runMachinesWithOneHardwareID}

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
