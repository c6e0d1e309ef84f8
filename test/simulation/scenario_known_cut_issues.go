package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
)

// These scenarios are elements of KnownIssues in which a cut coincides with another change.
var (
	AbandonmentInLeaderChange  = Scenario{"abandonment-in-leader-change", runAbandonmentInLeaderChange}
	TakeoverDuringVoterRemoval = Scenario{"takeover-during-voter-removal", runTakeoverDuringVoterRemoval}
)

func init() { KnownIssues = append(KnownIssues, AbandonmentInLeaderChange, TakeoverDuringVoterRemoval) }

// runAbandonmentInLeaderChange withholds the responses to a remote holder's renewals. The owner's leader is killed just before the holder's deadline.
//
// Expected: a waiter gets the lock as soon after that deadline as without the renewals, apart from the election.
func runAbandonmentInLeaderChange(s *simulation) {
	const ttl = probeTTL
	s.configureScript(3, 1)
	s.timing.DelegationDuration = ttl
	s.startScript()
	leader, _ := s.splitMembers(s.groups[0])
	held, waiter := s.holdLock("b", ttl), s.requestLock("a", ttl, func(*grant) {})
	s.runFor(ttl)
	s.dropMessages(newNodeSet(s.groups[0].nodes...), newNodeSet(s.listGateways("b")...), kindBatchReply)
	s.waitForInstant("the holder's deadline is near", func() bool {
		return held.Deadline().Sub(held.client.clock.read()) < protocol.MaxAbandonmentLead+exchangeTime
	})
	leader.kill(s.now + ttl)
	s.waitForCondition("the holder's deadline passes", func() bool { return held.Deadline() == 0 })
	lostAt, drift := s.now, s.timing.MaxClockDrift
	s.waitForGrant(waiter)
	delay := s.now - lostAt
	s.finishKnownIssue(delay < drift.AddMargin(drift.AddMargin(ttl))-ttl/2, "the lock stays unused for %.1f TTLs", delay.Seconds()/ttl.Seconds())
}

// runTakeoverDuringVoterRemoval is runTakeoverAfterVoterRemoval, but the owner is cut off as soon as the voter has left.
//
// Expected: another region takes over.
func runTakeoverDuringVoterRemoval(s *simulation) {
	voter := s.startScriptWithVoterAsAcceptor()
	s.waitForCondition("the voter's removal is accepted", func() bool {
		s.removeMember(s.global, voter)
		for deadline := s.now + time.Second; s.now < deadline && s.global.isMember(voter); {
			s.runFor(time.Millisecond)
		}
		return !s.global.isMember(voter)
	})
	voter.kill(never)
	s.isolateNodes(s.selectRegion("a"))
	waiter := s.addWaiter("b")
	s.runFor(s.getRecoveryTime())
	s.recordKnownIssue(waiter.grant != nil, "there was no grant within %s", s.getRecoveryTime())
}
