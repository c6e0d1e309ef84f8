package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/regional"
)

// runForgottenEntry commits a grant with the acknowledgement of a member that has
// lost the entry since. That member and two that never had it form a majority.
func (s *simulation) runForgottenEntry() {
	s.configureScript(5, 1)
	s.startScript()
	leaderNode, followers := s.splitMembers(s.groups[0])
	leader, restored, late := newNodeSet(leaderNode), followers[0], newNodeSet(followers[1])
	restored.saveDiskImage()
	s.dropMessages(leader, newNodeSet(followers[2:]...), kindAppend)
	lateAppends := s.holdMessages(leader, late, kindAppend)
	s.requestLock("a", scriptDuration, func(*grant) {})
	s.runFor(exchangeTime)

	s.separateNodes(leader|late, newNodeSet(followers...)&^late, raftKinds)
	if s.random.drawBool(0.5) {
		s.dropMessages(leader, allNodes, kindRecovery)
	}
	s.restoreLastImage(restored)
	s.runFor(exchangeTime)
	s.removeRules(lateAppends)
	s.runFor(time.Second)
	s.addContender("b")
	s.runFor(time.Second)
	s.finishScript()
}

// runForgottenVote asks a member that has lost its vote to vote again in that term.
func (s *simulation) runForgottenVote() {
	s.configureScript(3, 1)
	s.startScript()
	g := s.groups[0]
	restored, first, second, members := g.nodes[0], newNodeSet(g.nodes[1]), newNodeSet(g.nodes[2]), newNodeSet(g.nodes...)
	s.separateNodes(first, second, raftKinds)
	s.dropMessages(newNodeSet(restored), members, kindPreVote)
	heartbeats, preVotes := s.dropMessages(members, members, kindHeartbeat), s.holdMessages(members, members, kindPreVote)
	s.runFor(6 * s.timing.RegionalElectionTimeout)

	secondRequest, votes := s.holdMessages(second, members, kindVote), s.holdMessages(members, members, kindVoteReply)
	restored.saveDiskImage()
	s.removeRules(heartbeats, preVotes)
	s.runFor(exchangeTime)
	s.restoreLastImage(restored)
	s.runFor(exchangeTime)
	s.removeRules(secondRequest)
	s.runFor(exchangeTime)
	s.removeRules(votes)
	s.runFor(exchangeTime)
	s.finishScript()
}

// runLostSnapshot drops a snapshot without which a new leader cannot commit.
func (s *simulation) runLostSnapshot() {
	s.configureScript(3, 1)
	s.tuning.RetainedLogSize = 1
	s.startScript()
	g := s.groups[0]
	_, followers := s.splitMembers(g)
	laggingCut := s.separateNodes(newNodeSet(followers[0]), allNodes, allKinds)
	s.runFor(2 * s.timing.RegionalElectionTimeout) // The leader no longer keeps entries for it.
	s.holdLock("a", scriptDuration)
	s.separateNodes(newNodeSet(followers[1]), allNodes, allKinds)
	s.waitForCondition("the leader steps down", func() bool { return g.findLeader() == nil })
	snapshots := s.dropMessages(newNodeSet(g.nodes...), allNodes, kindSnapshot)
	s.removeRules(laggingCut...)
	s.waitForMessage(kindSnapshot, func() { s.removeRules(snapshots) })
	s.waitForCondition("two of three members have a leader", func() bool { return g.findLeader() != nil })
	s.finishScript()
}

// runFloorOfDestroyedMember destroys the only log that reaches a member's vote floor.
func (s *simulation) runFloorOfDestroyedMember() {
	s.configureScript(3, 1)
	s.startScript()
	leader, followers := s.splitMembers(s.groups[0])
	s.dropMessages(newNodeSet(leader), allNodes, kindAppend)
	s.addContender("a")
	s.runFor(exchangeTime)
	followers[0].kill(s.now)
	s.runFor(exchangeTime)
	leader.destroy()
	s.finishScript()
}

// runFloorOfLearner restarts the voters while a learner has the longest log.
func (s *simulation) runFloorOfLearner() {
	s.configureScript(1, 1)
	s.hasSpares = true
	s.startScript()
	voter := s.groups[0].nodes[0]
	s.addSpare(s.groups[0])
	s.waitForMessage(kindSnapshot, func() { voter.stalledUntil = s.now + time.Second })
	s.addContender("a")
	s.runFor(time.Second / 2)
	voter.cutPower(s.now)
	s.finishScript()
}

// runReinitializedGroup formats every replica of a group while it has a holder.
func (s *simulation) runReinitializedGroup() {
	s.configureScript(3, 1)
	s.startScript()
	s.holdLock("a", scriptDuration)
	s.reinitializeGroup(s.groups[0])
	s.holdLock("b", scriptDuration)
	s.finishScript()
}

func (s *simulation) reinitializeGroup(g *group) {
	for _, n := range g.nodes {
		n.kill(s.now + exchangeTime)
		n.eraseDisk()
		s.requireNoError(regional.Initialize(n.disk, s.config, n.Node))
	}
	g.groupHistory = newGroupHistory()
}

// runQuorumLostDuringRejoin erases two disks of five while a third node has no
// vote, and then follows the runbook's "A group has no leader".
func (s *simulation) runQuorumLostDuringRejoin() {
	s.configureScript(5, 1)
	s.startScript()
	s.holdLock("a", scriptDuration)
	g := s.groups[0]
	leader, followers := s.splitMembers(g)
	s.damageDisk(followers[0], time.Hour, followers[0].eraseDisk)
	followers[1].kill(s.now)
	hasLostQuorum := false
	s.pollUntil(20*time.Microsecond, func() bool {
		// The old member ID is removed, and the new one is not yet promoted.
		members := g.membership.GetMembers()
		if len(members) == len(g.nodes) && slices.ContainsFunc(members, (*peerpb.Member).GetLearner) {
			s.damageDisk(leader, time.Hour, leader.eraseDisk)
			hasLostQuorum = true
		}
		return hasLostQuorum
	})
	s.waitForCondition("the second disk is erased", func() bool { return hasLostQuorum })
	s.runFor(scriptDuration)
	s.waitForCondition("the group has no quorum", func() bool { return s.hasLostQuorumDuringRejoin(g) && g.findLeader() == nil })

	for _, n := range g.nodes {
		n.kill(time.Hour)
	}
	s.waitForOwner("b")
	s.holdLock("b", scriptDuration)
	s.reinitializeGroup(g)
	for _, n := range g.nodes {
		n.start()
	}
	s.waitUntil(s.checkMembersVote)
	s.pollUntil(repairInterval, func() bool {
		s.moveNamespace(&meridianv1.MoveNamespace{Name: scriptNamespace, Region: "a"})
		return s.getScriptNamespace().GetGroup() == "a"
	})
	s.waitForOwner("a")
	s.finishScript()
}
