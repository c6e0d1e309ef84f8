package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// runDeadHolderUnderRestarts restarts each leader in turn while a holder is dead.
// A restarted leader is often elected again at once.
//
// Expected: the restarts do not give the dead session a new TTL.
func runDeadHolderUnderRestarts(s *simulation) {
	const ttl = 10 * time.Second
	s.configureScript(3, 1)
	s.timing.DelegationDuration = ttl
	s.startScript()
	held, isRegranted := s.holdLock("a", ttl), false
	held.client.isStopped = true
	s.requestLock("b", ttl, func(*grant) { isRegranted = true })
	maxWait := s.timing.MaxClockDrift.AddMargin(ttl+4*s.timing.RegionalElectionTimeout) * 10 / 9
	s.scheduleAfter(maxWait, func() {
		if !isRegranted {
			s.failCheck(checkLiveness, "%s was not replaced within %s of its client's death", held, maxWait)
		}
	})
	for termDuration := s.random.drawLogDuration(time.Second/2, ttl/2); !isRegranted; {
		leader, _ := s.splitMembers(s.groups[0])
		s.runFor(termDuration)
		leader.kill(s.now + exchangeTime)
		s.runFor(2 * exchangeTime)
	}
	s.finishScript()
}

// runRenewalsMissedBySuccessor elects a replica that has missed the holder's renewals. The other
// follower has them, or has lost them in a restart.
//
// Expected: the new leader does not expire the session before the holder's deadline.
func runRenewalsMissedBySuccessor(s *simulation) {
	g, leader, followers := s.startGroupScript(3)
	successor, other := followers[0], followers[1]
	s.renewWithout(successor)
	s.dropMessages(newNodeSet(other), allNodes, kindPreVote)
	leader.kill(time.Hour)
	if s.random.IntN(2) == 0 {
		other.kill(s.now + exchangeTime)
	}
	s.waitForCondition("the successor leads", func() bool { return g.findLeader() != nil && g.findLeader().node == successor })
	s.holdLock("a", scriptDuration)
	s.finishScript()
}

// runRenewalsInLostHeartbeats drops heartbeats that carry renewals, and delivers those that only name them.
// It drops the first copy of each round for two TTLs, and then every copy. The leader fails after that.
//
// Expected: the holder keeps its lock while second copies arrive, and the new leader
// does not expire the session before the holder's deadline.
func runRenewalsInLostHeartbeats(s *simulation) {
	_, leader, _ := s.startGroupScript(drawItem(s.random, 3, 5))
	held, droppedIDs, dropsEveryCopy := s.holdLock("a", scriptDuration), map[string]uint64{}, false
	s.network.shouldDrop = func(envelope *peerpb.Envelope) bool {
		message := envelope.GetReplication().GetRaft()
		if len(message.GetAttachments()) == 0 {
			return false
		}
		isFirstCopy := droppedIDs[envelope.To] != message.AttachmentId
		droppedIDs[envelope.To] = message.AttachmentId
		return isFirstCopy || dropsEveryCopy
	}
	s.runFor(2 * scriptDuration)
	s.expectCondition(len(droppedIDs) > 0, "no heartbeat carried renewals")
	s.requireHeld(held)

	dropsEveryCopy = true
	s.runFor(s.random.drawDuration(scriptDuration/2, 2*scriptDuration))
	held.client.isStopped = true
	leader.kill(time.Hour)
	s.network.shouldDrop = nil
	s.holdLock("a", scriptDuration)
	s.finishScript()
}

// runRenewalsOfRemovedVoters removes the followers that have the holder's renewals, and then loses the leader.
//
// Expected: the new leader does not expire the session before the holder's deadline.
func runRenewalsOfRemovedVoters(s *simulation) {
	g, leader, followers := s.startGroupScript(5)
	s.renewWithout(followers[2:]...)
	for _, removed := range followers[:2] {
		s.waitForCondition("the voter is removed", func() bool {
			s.removeMember(g, removed)
			s.runFor(exchangeTime)
			return !slices.Contains(leader.roles[roleReplica].member.ListVoters(), removed.Name)
		})
	}
	s.runFor(4 * exchangeTime)
	leader.kill(time.Hour)
	s.holdLock("a", scriptDuration)
	s.finishScript()
}

// renewWithout adds a holder that renews while followers get no heartbeats, and then stops.
func (s *simulation) renewWithout(followers ...*node) {
	held := s.holdLock("a", scriptDuration)
	s.runFor(scriptDuration / protocol.RenewalsPerTTL)
	heartbeats := s.dropMessages(allNodes, newNodeSet(followers...), kindHeartbeat)
	s.runFor(2 * scriptDuration)
	s.requireHeld(held)
	held.client.isStopped = true
	s.runFor(2 * exchangeTime)
	s.removeRules(heartbeats)
}
