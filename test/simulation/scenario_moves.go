package simulation

import (
	"errors"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// moveUntilOwnershipRelease moves the namespace toward region b, and returns the rule
// that holds the source's ownership release.
func (s *simulation) moveUntilOwnershipRelease() *rule {
	ownershipRelease := s.holdMessages(allNodes, allNodes, kindOwnershipRelease)
	s.startMove("b")
	s.waitForCondition("the source releases ownership", func() bool { return len(ownershipRelease.heldMessages) > 0 })
	return ownershipRelease
}

// runStaleSource completes a move that does not record its source, without the knowledge of the source's region.
//
// Expected: the source renews no session after its ownership release, so its holder loses the lock before the next
// grant.
func runStaleSource(s *simulation) {
	s.configureScript(3, 3)
	s.hidesGroupUpgrades = true
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	ownershipRelease := s.moveUntilOwnershipRelease()
	s.dropMessages(allNodes, s.selectRegion("a"), kindDirectory)
	s.removeRules(ownershipRelease)
	s.holdLock("b", scriptDuration)
	s.expectOwner("b")
	s.expectLost(held)
	s.finishScript()
}

// runDelayedOwnershipRelease delivers the ownership release of an aborted move during a deletion.
//
// Expected: the deletion still waits until the holder has lost the lock.
func runDelayedOwnershipRelease(s *simulation) {
	s.configureScript(1, 1)
	s.startScript()
	ownershipRelease := s.moveUntilOwnershipRelease()
	held := s.holdLock("a", scriptDuration) // Only the abort ends the freeze.
	s.deleteNamespace(scriptNamespace)
	s.runFor(exchangeTime)
	s.removeRules(ownershipRelease)
	s.waitForOwner("")
	s.expectLost(held)
	s.finishScript()
}

// runDeletionUnderElections deletes the namespace, which needs a wait that is longer than any leader's term.
//
// Expected: the deletion completes, after the holder has lost the lock.
func runDeletionUnderElections(s *simulation) {
	s.configureScript(3, 1)
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	stopRotation := s.rotateLeaders()
	s.deleteNamespace(scriptNamespace)
	s.waitForOwner("")
	stopRotation()
	s.expectLost(held)
	s.finishScript()
}

// runExpiringDestination transfers a holder to a lease that ends before the
// holder's deadline. One voter learns of the transfer from a snapshot.
//
// Expected: region a takes the namespace back only after the holder has lost the lock.
func runExpiringDestination(s *simulation) {
	s.configureScript(1, 1)
	s.timing.MaxClockDrift, s.tuning.RetainedLogSize = 0.001, 1
	s.startScript()
	laggingCut := s.separateNodes(s.selectRegion("witness"), allNodes, allKinds)
	s.runFor(2 * s.timing.GlobalElectionTimeout) // The leader no longer keeps entries for it.
	held := s.holdLock("a", scriptDuration)
	s.dropMessages(s.selectRegion("b"), allNodes, kindLeaseRequest)
	s.runFor(scriptDuration / 4)
	s.removeRules(s.moveUntilOwnershipRelease())
	s.waitForOwner("b")
	s.removeRules(laggingCut...)
	s.waitForMessage(kindSnapshot, func() {})
	s.waitForOwner("a")
	s.expectLost(held)
	s.finishScript()
}

// runRevokedDestination delivers an ownership release after the voters have confirmed the
// revocation of the destination's lease. The global leader is new, so it has not
// yet aborted the move.
//
// Expected: whether the move completes or aborts, no table is dropped while the grant is valid.
func runRevokedDestination(s *simulation) {
	s.configureScript(1, 1, 1)
	s.startScript()
	voters := newNodeSet(s.global.nodes...)
	s.holdLock("a", scriptDuration)
	chunks := s.holdMessages(allNodes, allNodes, kindImportChunk)
	s.startMove("b")
	s.runFor(exchangeTime)
	s.dropMessages(s.selectRegion("b"), allNodes, kindLeaseRequest)
	quorumCut, reports := s.dropMessages(voters, voters, allKinds), s.holdMessages(allNodes, voters, kindVoterReport)
	s.waitForPromiseExpiry()

	s.removeRules(quorumCut)
	s.waitUntil(s.checkMembersVote)
	s.removeRules(reports)
	confirmations := s.holdMessages(allNodes, voters, kindVoterReport)
	s.runFor(exchangeTime)
	confirmations.stopMatching()
	laterReports := s.dropMessages(allNodes, voters, kindVoterReport)
	s.removeRules(chunks)
	s.runFor(2 * exchangeTime)
	s.removeRules(laterReports, confirmations)
	s.runFor(time.Second)
	s.finishScript()
}

// moveUntilFreeze returns in the instant in which the source stops serving.
func (s *simulation) moveUntilFreeze(region string) { //nolint:unparam // Each scenario names its destination, as with startMove.
	s.startMove(region)
	s.waitForInstant("the source freezes", func() bool { return !s.findTableStatus(s.getScriptNamespace()).GetServing() })
}

// runSplitDuringMove puts a frozen source on the small side of a split, without its
// destination.
//
// Expected: the source serves again, and its holder keeps the lock.
func runSplitDuringMove(s *simulation) {
	const ttl = 2 * scriptDuration
	s.configureScript(3, 1, 1)
	s.witnessCount, s.timing.DelegationDuration = 2, ttl
	s.startScript()
	held, smallSide := s.holdLock("a", ttl), s.selectRegion("a").with(s.selectRegion("c"))
	s.moveUntilFreeze("b")
	s.isolateNodes(smallSide)
	s.runFor(2 * ttl)
	s.requireHeld(held)
	s.expectOwner("a")
	s.finishScript()
}

// runAbandonedMove lets the source unfreeze and grant the lock after the destination
// has received the frozen table. Its next leader finds the move still pending.
//
// Expected: the move never completes, and the contender waits for the holder.
func runAbandonedMove(s *simulation) {
	s.configureScript(3, 1, 1)
	s.startScript()
	_, followers := s.splitMembers(s.groups[0])
	s.moveUntilFreeze("b")
	s.dropMessages(allNodes, s.selectRegion("a"), kindDirectory)
	announcements, replies := s.dropMessages(newNodeSet(s.global.nodes...), allNodes, kindLeaderInfo), s.holdMessages(allNodes, allNodes, kindImportReply)
	s.runFor(time.Second)
	s.removeRules(replies)
	s.holdLock("a", scriptDuration)
	s.removeRules(announcements)
	s.transferLeadership(s.groups[0], followers[0])
	s.runFor(time.Second)
	contender := s.addContender("b")
	s.runFor(time.Second)
	s.expectOwner("a")
	s.expectWaiting(contender)
	s.finishScript()
}

// runAbortCauses blocks consecutive moves at different steps.
//
// Expected: the directory names each cause, and forgets them once a move succeeds.
func runAbortCauses(s *simulation) {
	s.configureScript(1, 1, 1)
	s.startScript()
	for index, stall := range []struct {
		sender nodeSet
		kinds  kindSet
		cause  meridianv1.AbortCause
	}{
		{allNodes, kindImportReply, meridianv1.AbortCause_ABORT_CAUSE_DESTINATION_UNRESPONSIVE},
		{newNodeSet(s.global.nodes...), kindLeaderInfo, meridianv1.AbortCause_ABORT_CAUSE_GLOBAL_LEADER_UNRESPONSIVE},
		{allNodes, kindDirectory, meridianv1.AbortCause_ABORT_CAUSE_SOURCE_UNRESPONSIVE},
		{s.selectRegion("b"), kindImportReply | kindLeaseRequest, meridianv1.AbortCause_ABORT_CAUSE_DESTINATION_NOT_RENEWING},
	} {
		dropped := s.dropMessages(stall.sender, allNodes, stall.kinds)
		s.runFor(4 * exchangeTime) // The last announcement of the global leader becomes too old.
		s.startMove("b")
		s.waitForCondition("the move is aborted", func() bool { return int(s.getScriptNamespace().LastAbort.GetCount()) == index+1 })
		if cause := s.getScriptNamespace().LastAbort.Cause; cause != stall.cause {
			s.failCheck(checkLiveness, "the move was aborted with %s, expected %s", cause, stall.cause)
		}
		s.removeRules(dropped)
		s.runFor(scriptDuration)
	}

	// The destination recovers between the unfreeze and the abort.
	abortCount := s.getScriptNamespace().LastAbort.Count
	s.moveUntilFreeze("b")
	replies := s.holdMessages(allNodes, allNodes, kindImportReply)
	s.runFor(2500 * time.Millisecond)
	s.removeRules(replies)
	s.waitForCondition("the abandoned move is aborted", func() bool { return s.getScriptNamespace().LastAbort.GetCount() > abortCount })
	if cause, expected := s.getScriptNamespace().LastAbort.Cause, meridianv1.AbortCause_ABORT_CAUSE_DESTINATION_UNRESPONSIVE; cause != expected {
		s.failCheck(checkLiveness, "the abandoned move was aborted with %s, expected %s", cause, expected)
	}
	s.runFor(scriptDuration)
	s.startMove("b")
	s.waitForOwner("b")
	s.waitForCondition("the transfer clears the abort", func() bool { return s.getScriptNamespace().LastAbort == nil })
	s.finishScript()
}

// runForcedReleaseAfterMove forces the release of a lock with a TTL of 1 s just after a move. The holder then closes its session.
//
// Expected: the forced release, which was applied first, reports success.
func runForcedReleaseAfterMove(s *simulation) {
	s.configureScript(1, 1, 1)
	s.startScript()
	held := s.holdLock("b", time.Second)
	s.startMove("b")
	s.waitForOwner("b")
	s.runFor(time.Second / 2)
	s.requireHeld(held)
	outcome := errors.New("no response")
	held.client.runStep(func() {
		history := s.getHistory(held.Namespace)
		history.forcedHolders = append(history.forcedHolders, held.holderName)
		request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Namespace: held.Namespace, Name: held.Name, Token: held.Token()}
		held.client.sendQuery(request, func(_ *clientcore.Query, err error) { outcome = err })
	})
	s.runFor(100 * time.Millisecond)
	held.client.runStep(func() { held.client.sessions[0].Close(held.client.trackCall(func(error) {})) })
	s.runFor(scriptDuration)
	s.finishScript()
	if outcome != nil {
		s.failCheck(checkFinalAnswer, "the forced release of %s returned: %v", held, outcome)
	}
}

// runRebootedDestination reboots a destination that has acknowledged the frozen table. The source gets that acknowledgement
// late, and renews its holder meanwhile. In half of the seeds, a new global leader follows the transfer.
//
// Expected: the destination's new history grants the lock only after the holder has lost it.
func runRebootedDestination(s *simulation) {
	s.configureScript(1, 1, 1)
	s.policies, s.hasSeparateVoters, s.timing.MaxClockDrift = []string{"pinned"}, true, 0.001
	s.timing.DelegationDuration = probeTTL
	s.startScript()
	held := s.holdLock("a", probeTTL)
	s.moveUntilFreeze("b")
	replies := s.holdMessages(allNodes, allNodes, kindImportReply)
	s.runFor(2 * exchangeTime)
	s.rebootNodes(s.groups[1].nodes...)
	s.runFor(1800 * time.Millisecond) // The source would unfreeze after 2 s.
	s.removeRules(replies)
	s.waitForOwner("b")
	if s.seed%2 == 0 {
		s.global.findLeader().node.kill(s.now)
	}
	s.holdLock("b", scriptDuration)
	s.expectLost(held)
	s.finishScript()
}

// runRebootBesideRestartingVoters reboots the owner of a moved namespace, while the voters restart more often than a grant expires.
//
// Expected: it grants again.
func runRebootBesideRestartingVoters(s *simulation) {
	s.configureScript(1, 1, 1)
	s.policies, s.hasSeparateVoters, s.timing.DelegationDuration = []string{"pinned"}, true, probeTTL
	s.startScript()
	s.startMove("b")
	s.waitForOwner("b")
	s.rebootNodes(s.groups[1].nodes...)
	waiter := s.addWaiter("a")
	for range 4 {
		for _, voter := range s.global.nodes {
			voter.kill(s.now)
		}
		s.runFor(probeTTL / 2)
	}
	s.expectCondition(waiter.grant != nil, "the lock is granted")
	s.finishScript()
}
