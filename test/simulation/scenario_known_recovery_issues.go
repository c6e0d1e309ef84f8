package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
)

// These scenarios are elements of KnownIssues that concern restarts and moves.
var (
	LongStopDuringSplit           = Scenario{"long-stop-during-split", runLongStopDuringSplit}
	LongStopOfPinnedGroup         = Scenario{"long-stop-of-pinned-group", runLongStopOfPinnedGroup}
	RebootedPeersWithMachinesDown = Scenario{"rebooted-peers-with-machines-down", runRebootedPeersWithMachinesDown}
)

// runLongStopDuringSplit cuts off regions a and b together, and stops two replicas of b until their markers have expired.
//
// Expected: region a grants again once they run.
func runLongStopDuringSplit(s *simulation) {
	s.configureScript(1, 3, 1, 1, 1)
	s.startScript()
	s.isolateNodes(s.selectRegion("a").with(s.selectRegion("b")))
	s.waitForPromiseExpiry()
	s.releaseLock(s.holdLock("a", scriptDuration))
	s.expectGrantAfterLongStop(s.groups[1].nodes[1:])
}

// runLongStopOfPinnedGroup cuts off region a, and stops two of its replicas until their markers have expired.
//
// Expected: its pinned namespace grants again once they run.
func runLongStopOfPinnedGroup(s *simulation) {
	s.startPinnedScript(3, 1, 1)
	s.isolateNodes(s.selectRegion("a"))
	s.releaseLock(s.holdLock("a", scriptDuration))
	s.expectGrantAfterLongStop(s.groups[0].nodes[1:])
}

func (s *simulation) expectGrantAfterLongStop(replicas []*node) {
	for _, n := range replicas {
		n.kill(s.now + protocol.MaxValidity)
	}
	s.runFor(protocol.MaxValidity)
	waiter := s.addWaiter("a")
	s.runFor(time.Minute)
	s.finishKnownIssue(waiter.grant != nil, "region a granted nothing within 1 min of the restart of %v", replicas)
}

// runRebootedPeersWithMachinesDown reboots every machine outside the owner's region. One in each region stays down.
//
// Expected: the holder keeps the lock.
func runRebootedPeersWithMachinesDown(s *simulation) {
	s.startDefaultTimingScript(3)
	held := s.holdLock("a", probeTTL)
	for _, g := range s.groups[1:3] {
		g.nodes[0].cutPower(never)
		s.rebootNodes(g.nodes[1:3]...)
	}
	s.runFor(2 * s.timing.DelegationDuration)
	s.finishKnownIssue(held.Deadline() != 0, "%s did not survive the reboots", held)
}

// LateAttestationOfRestoredReplica is one of KnownIssues.
var LateAttestationOfRestoredReplica = Scenario{"late-attestation-of-restored-replica", runLateAttestationOfRestoredReplica}

// runLateAttestationOfRestoredReplica is runLateStopOfRestoredReplica, but the attestation follows the end of the global recovery.
//
// Expected: the pinned namespace serves before the restored replica starts again.
func runLateAttestationOfRestoredReplica(s *simulation) {
	waiter, restored := s.yieldToRestoredReplica()
	s.runFor(scriptDuration)
	restored.kill(never)
	s.waitForGlobalRecovery()
	s.attestStopped(restored)
	reloadConfig(s.nodes, s.buildConfigWithoutNodes(restored))
	s.runFor(s.getRecoveryTime())
	s.recordKnownIssue(waiter.grant != nil, "there was no grant within %s of the attestation", s.getRecoveryTime())
	reloadConfig(s.nodes, s.config)
	if waiter.grant == nil {
		s.healNetwork()
		s.runFor(scriptDuration)
		s.requireOnlyWarning("start " + restored.Name)
	}
	restored.start()
	s.waitForGrant(waiter)
}

// These scenarios are elements of KnownIssues in which a long stop starts a global recovery.
var (
	TakeoverAfterLongStopOfVoters = Scenario{"takeover-after-long-stop-of-voters", runTakeoverAfterLongStopOfVoters}
	RecoveryWithWrongWallClocks   = Scenario{"recovery-with-wrong-wall-clocks", runRecoveryWithWrongWallClocks}
)

// stopOwnerAndVoterMajority stops region a and one machine of each other site until their markers have expired.
func (s *simulation) stopOwnerAndVoterMajority() {
	const stopDuration = protocol.MaxValidity + 5*time.Second
	s.startDefaultTimingScript(3)
	s.releaseLock(s.holdLock("a", probeTTL))
	witness := s.global.nodes[len(s.global.nodes)-1]
	for _, n := range append([]*node{s.groups[1].nodes[0], s.groups[2].nodes[0], witness}, s.groups[0].nodes...) {
		n.kill(s.now + stopDuration)
	}
	s.runFor(stopDuration)
}

// runTakeoverAfterLongStopOfVoters has no fault after stopOwnerAndVoterMajority.
//
// Expected: the namespace grants within the availability oracle's bound for a takeover.
func runTakeoverAfterLongStopOfVoters(s *simulation) {
	s.stopOwnerAndVoterMajority()
	waiter, timeout := s.addWaiter("b"), s.getPromiseTime()+takeoverMargin
	s.runFor(timeout)
	s.recordKnownIssue(waiter.grant != nil, "there was no grant within %s of the restart", timeout)
	s.waitForGrant(waiter)
	s.finishScript()
}

// runRecoveryWithWrongWallClocks stops one voter during the recovery, and sets the voters' wall clocks 1 h apart.
//
// Expected: the namespace grants before that voter starts again.
func runRecoveryWithWrongWallClocks(s *simulation) {
	s.stopOwnerAndVoterMajority()
	s.runFor(10 * time.Second)
	for index, n := range s.global.nodes {
		n.wallClockError = -time.Duration(index) * time.Hour
	}
	stopped := s.groups[2].nodes[0]
	stopped.kill(never)
	waiter := s.addWaiter("b")
	s.runFor(40 * time.Second)
	s.recordKnownIssue(waiter.grant != nil, "there was no grant until the voters' wall clocks were corrected")
	for _, n := range s.global.nodes {
		n.wallClockError = 0
	}
	s.waitForGrant(waiter)
	stopped.start()
	s.finishScript()
}
