package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/consensus/raftlog"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// hasRejoined reports whether a leader has admitted the running process of n to g.
func (g *group) hasRejoined(n *node) bool {
	counters := map[string]uint64{}
	if r := n.roles[g.slot]; r != nil {
		r.member.AddCounters(counters)
	}
	return counters["rejoins"] > 0
}

// startRejoinScript erases one disk of five for the rest of the script, and
// reboots an intact member, which therefore needs the leader.
func (s *simulation) startRejoinScript() (g *group, leader, restarted *node) {
	g, leader, followers := s.startGroupScript(5)
	s.holdLock("a", scriptDuration)
	s.damageDisk(followers[0], time.Hour, followers[0].eraseDisk)
	followers[1].cutPower(s.now)
	return g, leader, followers[1]
}

// runDataLossDuringRejoin erases the leader's disk once an intact member has
// caught up in its rejoin. The remaining majority includes that member.
//
// Expected: the group recovers without an operator.
func runDataLossDuringRejoin(s *simulation) {
	g, leader, restarted := s.startRejoinScript()
	s.waitForInstant("the member catches up", func() bool {
		return g.hasRejoined(restarted) && restarted.roles[g.slot].member.Applied().Index >= raftlog.Index(g.membership.Index)
	})
	s.damageDisk(leader, time.Hour, leader.eraseDisk)
	s.finishScript()
}

// runRejoinKnownOnlyToLeader destroys the only member that has applied the last
// membership change of a rejoin.
//
// Expected: the remaining members recover without an operator.
func runRejoinKnownOnlyToLeader(s *simulation) {
	g, leader, _ := s.startRejoinScript()
	initialIndex := g.membership.Index
	s.waitForInstant("the leader completes the rejoin", func() bool {
		return g.membership.Index > initialIndex && !slices.ContainsFunc(g.membership.Members, (*peerpb.Member).GetLearner)
	})
	leader.destroy()
	for _, n := range g.nodes {
		drawItem(s.random, n.kill, n.cutPower)(s.now + exchangeTime) // The commit notices in flight are lost.
	}
	s.finishScript()
}

// runPausedRejoin pauses an intact member in its rejoin, while the leader receives
// a delayed message of its previous process. Then the leader loses its disk.
//
// Expected: the delayed message does not undo the rejoin, and the group recovers.
func runPausedRejoin(s *simulation) {
	g, leader, followers := s.startGroupScript(3)
	paused, timeout := followers[0], s.timing.RegionalElectionTimeout
	delayedReplies := s.holdMessages(newNodeSet(paused), allNodes, kindHeartbeat)
	s.runFor(timeout / 2)
	delayedReplies.stopMatching()
	s.dropMessages(newNodeSet(followers[1]), allNodes, kindRecovery)
	paused.cutPower(s.now)
	s.waitForInstant("the member rejoins", func() bool { return g.hasRejoined(paused) })
	paused.pauseUntil(s.now + 6*timeout)
	s.runFor(5 * timeout)
	s.removeRules(delayedReplies)
	s.runFor(exchangeTime)
	s.damageDisk(leader, time.Hour, leader.eraseDisk)
	s.finishScript()
}

// runRejoinAtDeposedLeader lets an erased member reach a deposed leader whose entry
// needs one more acknowledgement. In some runs it first rejoins at the new leader.
//
// Expected: the deposed leader's entry never commits, and the group continues under another leader.
func runRejoinAtDeposedLeader(s *simulation) {
	g, deposedNode, followers := s.startGroupScript(5)
	deposed, erased, others := newNodeSet(deposedNode), newNodeSet(followers[0]), newNodeSet(followers[1:]...)
	minority := deposed.with(newNodeSet(followers[1]))
	cuts := s.isolateNodes(minority)
	proposeEmptyEntries(deposedNode, 1)
	s.runFor(exchangeTime)
	deposedNode.pauseUntil(s.now + scriptDuration)
	s.runFor(scriptDuration / 2)

	s.removeRules(cuts...)
	s.separateNodes(deposed, others, allKinds)
	cuts = s.separateNodes(deposed, erased, allKinds)
	s.dropMessages(others, erased, drawItem(s.random, raftKinds, allKinds))
	s.damageDisk(followers[0], s.now, followers[0].eraseDisk)
	s.runFor(scriptDuration / 2)
	s.removeRules(cuts...)
	s.runFor(time.Second)
	s.expectLeaderOtherThan(g, deposedNode)
	s.finishScript()
}

// runUncommittedRejoin cuts off a leader that cannot commit a restored member's rejoin
// entry. That member and one that never had a grant form a majority.
//
// Expected: that majority elects no leader.
func runUncommittedRejoin(s *simulation) {
	g, leaderNode, followers := s.startGroupScript(3)
	leader, restored, lagging := newNodeSet(leaderNode), followers[0], newNodeSet(followers[1])
	restored.saveDiskImage()
	s.dropMessages(leader, lagging, logKinds)
	s.holdLock("a", scriptDuration)

	s.dropMessages(leader, allNodes, logKinds)
	s.dropMessages(lagging, allNodes, kindRecovery)
	s.restoreLastImage(restored)
	s.runFor(2 * time.Second) // The member times out on the missing reply, and asks for a rejoin entry.
	s.separateNodes(leader, newNodeSet(followers...), allKinds)
	s.runFor(scriptDuration)
	s.expectNoLeader(g)
	s.finishScript()
}

// runResetProgress makes a leader of four discard the match index of a restored
// member, while a grant is on only two disks.
//
// Expected: the leader does not answer the grant.
func runResetProgress(s *simulation) {
	_, leader, followers := s.startGroupScript(4)
	followers[0].saveDiskImage()
	s.addContender("a")
	s.runFor(4 * exchangeTime)
	appends := s.dropMessages(newNodeSet(leader), newNodeSet(followers[:2]...), logKinds)
	request := s.addWaiter("a")
	s.runFor(exchangeTime)
	s.restoreLastImage(followers[0])
	if s.runFor(time.Second / 2); request.grant != nil {
		s.failCheck(checkDurability, "%s answered a grant that 2 of 4 voters have", leader)
	}
	s.removeRules(appends)
	s.finishScript()
}

// runRemovalKnownOnlyToRemovedMember destroys the leader when the remaining
// members still count a removed one, which no longer votes, toward their quorum.
//
// Expected: they learn of the removal from the removed member, and elect a leader.
func runRemovalKnownOnlyToRemovedMember(s *simulation) {
	g, leader, followers := s.startGroupScript(4)
	removed := followers[0]
	s.removeMember(g, removed)
	member := leader.roles[g.slot].member
	s.waitForInstant("the node is unlisted", func() bool { return !g.isMember(removed) })
	if s.random.drawBool(0.5) {
		s.dropMessages(allNodes, newNodeSet(removed), kindAppend)
	}
	s.waitForInstant("the removal of its member is proposed", func() bool { return member.GetStatus().LastIndex > uint64(member.Applied().Index) })
	s.dropMessages(newNodeSet(leader), newNodeSet(followers[1:]...), allKinds)
	s.runFor(exchangeTime)
	removed.cutPower(s.now) // It learns of its removal from the leader's recovery reply.
	s.runFor(exchangeTime)
	leader.destroy()
	s.finishScript()
}

// runDivergentLogInRecovery tells a deposed leader of a membership change at an
// index where its own log has an entry that never committed.
//
// Expected: it does not apply its own entry, and the group continues under another leader.
func runDivergentLogInRecovery(s *simulation) {
	const divergentEntryCount = 100
	g, deposed, _ := s.startGroupScript(3)
	s.separateNodes(newNodeSet(deposed), allNodes, raftKinds)
	proposeEmptyEntries(deposed, divergentEntryCount)
	s.runFor(scriptDuration)
	s.addSpare(g)
	s.runFor(time.Second)
	s.expectLeaderOtherThan(g, deposed)
	s.finishScript()
}

func proposeEmptyEntries(n *node, count int) {
	leader := n.roles[roleReplica]
	leader.post(func() {
		for range count {
			leader.member.Propose(nil)
		}
	})
}
