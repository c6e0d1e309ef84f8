package simulation

// These scenarios are at the limits of the fault model, whose proofs are in journal/recovery-limits.md.

import (
	"slices"
	"time"
)

// These scenarios are elements of KnownIssues.
var (
	RestoreBesideUnlistedMajority = Scenario{"restore-beside-unlisted-majority", runRestoreBesideUnlistedMajority}
	RestoreAfterFastClocks        = Scenario{"restore-after-fast-clocks", runRestoreAfterFastClocks}
)

func init() {
	KnownIssues = append(KnownIssues, RestoreBesideUnlistedMajority, RestoreAfterFastClocks)
	LongDirected = append(LongDirected, Scenario{"power-failure-without-ids", runPowerFailureWithoutIDs})
}

// expectOnlyHolder expects that region b grants nothing for duration.
func (s *simulation) expectOnlyHolder(held *grant, duration time.Duration) {
	waiter := s.addWaiter("b")
	s.runFor(duration)
	s.requireHeld(held)
	s.expectWaiting(waiter)
}

// runPowerFailureWithoutIDs reboots every machine. None has a hardware ID, so each disk could be a copy.
//
// Expected: the cluster grants nothing until one attestation, and then grants.
func runPowerFailureWithoutIDs(s *simulation) {
	s.startPinnedScript(3)
	s.rebootNodes(s.nodes...)
	for _, n := range s.nodes {
		n.disk.HardwareIDs = nil
	}
	waiter := s.addWaiter("a")
	s.runFor(s.getRecoveryTime())
	s.expectWaiting(waiter)
	s.attestStopped(slices.Concat(s.groups[0].nodes, s.global.nodes)...)
	s.waitForGrant(waiter)
}

// runRestoreBesideUnlistedMajority replaces the only replica of a group. While its successor serves behind a
// partition, every other node returns to an image from before that, with a configuration that omits the successor.
//
// Expected: the restored side does not grant the lock while the other side's holder has it.
func runRestoreBesideUnlistedMajority(s *simulation) {
	held, servingSide := s.restoreBesideUnlistedReplica()
	s.isolateNodes(servingSide)
	s.expectKnownOverlap(held, s.getRecoveryTime())
}

// runRestoreAfterFastClocks is restoreAfterFastClocks with a reboot of every emptied machine.
//
// Expected: the lock's token rises.
func runRestoreAfterFastClocks(s *simulation) {
	previous := s.restoreAfterFastClocks(0, false)
	delete(s.namespaces, scriptNamespace) // The general checks would report the known issue as an unexpected violation.
	next := s.waitForGrant(s.addContender("a"))
	s.finishKnownIssue(next.token > previous.token, "%s follows %s", next, previous)
}
