package simulation

import (
	"github.com/cinderholt/meridian/internal/directory"
)

// These scenarios are elements of KnownIssues in which the cluster waits for an attestation.
var (
	PowerFailureWithoutIDs      = Scenario{"power-failure-without-ids", runPowerFailureWithoutIDs}
	TakeoverAfterWitnessErasure = Scenario{"takeover-after-witness-erasure", runTakeoverAfterWitnessErasure}
	TakeoverAfterGroupRebuild   = Scenario{"takeover-after-group-rebuild", runTakeoverAfterGroupRebuild}
)

// finishKnownIssueWithGrant expects a grant to a client in region within the time of a recovery.
func (s *simulation) finishKnownIssueWithGrant(region string) {
	waiter := s.addWaiter(region)
	s.runFor(s.getRecoveryTime())
	s.finishKnownIssue(waiter.grant != nil, "there was no grant within %s", s.getRecoveryTime())
}

// runPowerFailureWithoutIDs reboots every machine. None has a hardware ID.
//
// Expected: the cluster grants again.
func runPowerFailureWithoutIDs(s *simulation) {
	s.startPinnedScript(3)
	s.rebootNodes(s.nodes...)
	for _, n := range s.nodes {
		n.disk.HardwareIDs = nil
	}
	s.finishKnownIssueWithGrant("a")
}

// runTakeoverAfterWitnessErasure empties the disk of the only witness, and later cuts off the owner.
//
// Expected: the other region takes over.
func runTakeoverAfterWitnessErasure(s *simulation) {
	s.configureScript(1, 1)
	s.policies, s.witnessCount = []string{"majority"}, 1
	s.startScript()
	witness := s.listRegionNodes(witnessRegion)[0]
	witness.kill(s.now + exchangeTime)
	witness.eraseDisk()
	s.runFor(3 * scriptDuration)
	s.isolateNodes(s.selectRegion("a"))
	s.finishKnownIssueWithGrant("b")
}

// runTakeoverAfterGroupRebuild cuts off the owner just after the new log of another group has registered.
//
// Expected: another region takes over.
func runTakeoverAfterGroupRebuild(s *simulation) {
	s.configureScript(1, 1, 1)
	s.witnessCount = 2
	s.startScript()
	s.reinitializeGroup(s.groups[2])
	s.waitForCondition("the new log registers", func() bool { return directory.FindGroup(s.directory, "c").StartIndex != 0 })
	s.isolateNodes(s.selectRegion("a"))
	s.finishKnownIssueWithGrant("b")
}
