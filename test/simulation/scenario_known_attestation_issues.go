package simulation

import (
	"github.com/cinderholt/meridian/internal/directory"
)

// These scenarios are elements of KnownIssues in which the cluster waits for an attestation.
var (
	RebootBesideDeadReplica     = Scenario{"reboot-beside-dead-replica", runRebootBesideDeadReplica}
	PowerFailureWithoutIDs      = Scenario{"power-failure-without-ids", runPowerFailureWithoutIDs}
	PowerFailureDuringRejoin    = Scenario{"power-failure-during-rejoin", runPowerFailureDuringRejoin}
	TakeoverAfterWitnessErasure = Scenario{"takeover-after-witness-erasure", runTakeoverAfterWitnessErasure}
	TakeoverAfterGroupRebuild   = Scenario{"takeover-after-group-rebuild", runTakeoverAfterGroupRebuild}
)

// finishKnownIssueWithGrant expects a grant to a client in region within the time of a recovery.
func (s *simulation) finishKnownIssueWithGrant(region string) {
	waiter := s.addWaiter(region)
	s.runFor(s.getRecoveryTime())
	s.finishKnownIssue(waiter.grant != nil, "there was no grant within %s", s.getRecoveryTime())
}

// runRebootBesideDeadReplica reboots two replicas of a pinned owner, while the third stays down.
//
// Expected: the group grants again.
func runRebootBesideDeadReplica(s *simulation) {
	s.startPinnedScript(3, 1, 1)
	s.groups[0].nodes[2].kill(never)
	s.rebootNodes(s.groups[0].nodes[:2]...)
	s.finishKnownIssueWithGrant("b")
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

// runPowerFailureDuringRejoin reboots the owner's machines after its group has committed the
// rejoin of a rebooted member, and before that member has the entry. Every machine returns.
//
// Expected: the group grants again.
func runPowerFailureDuringRejoin(s *simulation) {
	s.startPinnedScript(5, 1, 1)
	g := s.groups[0]
	_, followers := s.splitMembers(g)
	initialIndex, rebooted := g.membership.Index, followers[0]
	followers[1].kill(s.now + scriptDuration) // Without its reply, the rebooted member must rejoin.
	delayedEntries := s.dropMessages(allNodes, newNodeSet(rebooted), logKinds)
	rebooted.cutPower(s.now)
	s.waitForCondition("the group commits the rejoin", func() bool { return g.membership.Index > initialIndex })
	s.rebootNodes(g.nodes...)
	s.removeRules(delayedEntries)
	s.finishKnownIssueWithGrant("b")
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
