package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
)

// These scenarios are elements of KnownIssues that concern restarts and moves.
var (
	LongStopDuringSplit     = Scenario{"long-stop-during-split", runLongStopDuringSplit}
	RebootedPeersWithVoters = Scenario{"rebooted-peers-with-voters", runRebootedPeersWithVoters}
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
	for _, n := range s.groups[1].nodes[1:] {
		n.kill(s.now + protocol.MaxValidity)
	}
	s.runFor(protocol.MaxValidity)
	waiter := s.addWaiter("a")
	s.runFor(time.Minute)
	s.finishKnownIssue(waiter.grant != nil, "region a granted nothing within 1 min of the restart of the replicas of b")
}

// runRebootedPeersWithVoters reboots every machine outside the owner's region, and so a majority of the voters.
//
// Expected: the holder keeps the lock.
func runRebootedPeersWithVoters(s *simulation) {
	s.startDefaultTimingScript(3)
	held := s.holdLock("a", probeTTL)
	s.rebootNodes(s.selectNodes(s.selectRegion("b").with(s.selectRegion("c")).contains)...)
	s.runFor(2 * s.timing.DelegationDuration)
	s.finishKnownIssue(held.Deadline() != 0, "%s did not survive the reboots", held)
}

// LateStopOfRestoredReplica is one of KnownIssues.
var LateStopOfRestoredReplica = Scenario{"late-stop-of-restored-replica", runLateStopOfRestoredReplica}

// runLateStopOfRestoredReplica is runRecoveryWithOnlyReplacements, but the replacement has time to yield to the restored replica.
//
// Expected: the recovery ends with the replacement.
func runLateStopOfRestoredReplica(s *simulation) {
	if s.stopRestoredReplica(scriptDuration).grant == nil {
		s.failCheck(CheckKnownIssue, "there was no grant within %s of the attestation", s.getRecoveryTime())
	}
}
