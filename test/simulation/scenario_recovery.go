package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/regional"
)

// runForgottenEntry commits a grant with the acknowledgement of a member that has
// lost the entry since. That member and two that never had it form a majority.
//
// Expected: that majority elects no leader, so the contender is not granted the lock.
func runForgottenEntry(s *simulation) {
	s.configureScript(5, 1)
	s.startScript()
	leaderNode, followers := s.splitMembers(s.groups[0])
	leader, restored, late := newNodeSet(leaderNode), followers[0], newNodeSet(followers[1])
	restored.saveDiskImage()
	s.dropMessages(leader, newNodeSet(followers[2:]...), kindAppend)
	lateAppends := s.holdMessages(leader, late, kindAppend)
	s.addWaiter("a")
	s.runFor(exchangeTime)

	s.separateNodes(leader.with(late), newNodeSet(followers...).without(late), raftKinds)
	if s.random.drawBool(0.5) {
		s.dropMessages(leader, allNodes, kindRecovery)
	}
	s.restoreLastImage(restored)
	s.runFor(exchangeTime)
	s.removeRules(lateAppends)
	s.runFor(time.Second)
	contender := s.addContender("b")
	s.runFor(time.Second)
	s.expectNoLeader(s.groups[0])
	s.expectWaiting(contender)
	s.finishScript()
}

// runForgottenVote asks a member that has lost its vote to vote again in that term.
//
// Expected: it does not vote twice, so no term has two leaders.
func runForgottenVote(s *simulation) {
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

// runCommitBetweenReplies commits a grant with a forgotten acknowledgement, after
// the only durable copy's member has answered a recovery query. The leader loses
// its unsynced copy before it answers the same round.
//
// Expected: the restored member and the restarted leader, which both lack the grant, elect no leader.
func runCommitBetweenReplies(s *simulation) {
	g, leaderNode, followers := s.startGroupScript(3)
	leader, restored, late := newNodeSet(leaderNode), followers[0], newNodeSet(followers[1])
	restored.saveDiskImage()
	leaderNode.stalledUntil = s.now + time.Second/2
	lateAppends := s.holdMessages(leader, late, kindAppend)
	request := s.addWaiter("a")
	s.runFor(exchangeTime)

	s.dropMessages(leader, newNodeSet(restored), kindAppend|kindHeartbeat)
	lateReplies := s.holdMessages(late, allNodes, kindRecovery)
	s.restoreLastImage(restored)
	if s.random.drawBool(0.5) {
		s.runFor(exchangeTime) // The leader answers the first round.
	}
	s.dropMessages(leader, allNodes, kindRecovery)
	s.removeRules(lateReplies)
	s.runFor(exchangeTime)
	s.dropMessages(late, newNodeSet(restored), kindRecovery)
	s.removeRules(lateAppends)
	s.waitForGrant(request)

	// The leader's disk has everything that it synced, so it resumes from its marker.
	s.healNetwork()
	s.separateNodes(late, newNodeSet(g.nodes...), allKinds)
	leaderNode.kill(s.now)
	s.runFor(scriptDuration)
	s.expectNoLeader(g)
	s.finishScript()
}

// runRepeatedCampaign delivers a vote to its candidate's second campaign in one
// term, after the candidate and the voter have both forgotten the first.
//
// Expected: the delayed vote does not count, and the group keeps granting under one leader per term.
func runRepeatedCampaign(s *simulation) {
	g, _, followers := s.startGroupScript(5)
	candidate, members := followers[0], newNodeSet(g.nodes...)
	// Only voter hears of the campaign, so the others keep their leader.
	startCampaign := func(voter *node) (cuts []*rule) {
		side := newNodeSet(candidate, voter)
		s.transferLeadership(g, candidate)
		s.waitForMessage(kindHandover, func() { cuts = s.separateNodes(side, members.without(side), raftKinds.without(kindVoteReply)) })
		s.runFor(exchangeTime)
		return cuts
	}
	handoverTimeout := 3 * s.timing.RegionalElectionTimeout
	candidate.saveDiskImage()
	followers[1].saveDiskImage()
	delayedVote := s.holdMessages(newNodeSet(followers[1]), allNodes, kindVoteReply)
	cuts := startCampaign(followers[1])
	s.restoreLastImage(candidate)
	s.restoreLastImage(followers[1])
	s.removeRules(cuts...)
	s.runFor(handoverTimeout)

	cuts = startCampaign(followers[2])
	s.removeRules(delayedVote)
	candidate.pauseUntil(s.now + handoverTimeout + 2*exchangeTime)
	s.runFor(handoverTimeout)
	contender := s.addContender("a")
	s.runFor(2 * exchangeTime)
	s.removeRules(cuts...)
	s.runFor(time.Second)
	s.expectGranted(contender)
	s.finishScript()
}

// runLostSnapshot drops a snapshot without which a new leader cannot commit.
//
// Expected: the snapshot is sent again, and two of three members have a leader.
func runLostSnapshot(s *simulation) {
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
//
// Expected: the two remaining members recover, because the entry at the floor never committed.
func runFloorOfDestroyedMember(s *simulation) {
	s.configureScript(3, 1)
	s.startScript()
	leader, followers := s.splitMembers(s.groups[0])
	s.dropMessages(newNodeSet(leader), allNodes, kindAppend)
	contender := s.addContender("a")
	s.runFor(exchangeTime)
	followers[0].cutPower(s.now)
	s.runFor(exchangeTime)
	leader.destroy()
	s.expectWaiting(contender)
	s.finishScript()
}

// runFloorOfLearner restarts the voters while a learner has the longest log.
//
// Expected: the group recovers, because a learner's log does not raise the vote floor.
func runFloorOfLearner(s *simulation) {
	s.configureScript(1, 1)
	s.hasSpares = true
	s.startScript()
	voter := s.groups[0].nodes[0]
	s.addSpare(s.groups[0])
	s.waitForMessage(kindSnapshot, func() { voter.stalledUntil = s.now + time.Second })
	contender := s.addContender("a")
	s.runFor(time.Second / 2)
	voter.cutPower(s.now)
	s.expectWaiting(contender)
	s.finishScript()
}

// runReinitializedGroup formats every replica of a group while it has a holder.
//
// Expected: the holder loses the lock before it is granted again.
func runReinitializedGroup(s *simulation) {
	s.configureScript(3, 1)
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	s.reinitializeGroup(s.groups[0])
	s.holdLock("b", scriptDuration)
	s.expectLost(held)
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

// runLostMajority erases three disks of five, and then follows the runbook's "A
// group has no leader".
//
// Expected: no leader is elected, another region takes over, and the namespace can return to the new group.
func runLostMajority(s *simulation) {
	s.configureScript(5, 1, 1)
	s.startScript()
	s.holdLock("a", scriptDuration)
	g := s.groups[0]
	leader, followers := s.splitMembers(g)
	for _, n := range []*node{leader, followers[0], followers[1]} {
		s.damageDisk(n, s.now, n.eraseDisk)
	}
	s.runFor(scriptDuration)
	if elected := g.findLeader(); elected != nil {
		s.failCheck(checkDurability, "%s was elected although a majority of the disks is empty", elected)
	}

	for _, n := range g.nodes {
		n.kill(time.Hour)
	}
	s.waitForOwner("b", "c")
	s.holdLock("b", scriptDuration)
	s.reinitializeGroup(g)
	for _, n := range g.nodes {
		n.start()
	}
	s.waitUntil(s.checkMembersVote)
	s.pollUntil(repairInterval, func() bool {
		s.startMove("a")
		return s.getScriptNamespace().GetGroup() == "a"
	})
	s.waitForOwner("a")
	s.finishScript()
}
