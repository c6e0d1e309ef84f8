package simulation

// These scenarios lose the owner's region during maintenance in another.

import (
	"cmp"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/lease/quorum"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// changeOfTermsTime is the bound for a change of terms whose owner is renewing.
const changeOfTermsTime = time.Second

func init() {
	Directed = append(Directed,
		Scenario{"takeover-during-rolling-restart", runTakeoverDuringRollingRestart},
		Scenario{"forgotten-acknowledgements", runForgottenAcknowledgements},
		Scenario{"takeover-after-witness-erasure", runTakeoverAfterWitnessErasure},
		Scenario{"takeover-after-witness-rebuild", runTakeoverAfterWitnessRebuild},
		Scenario{"witness-reboot-during-split", runWitnessRebootDuringSplit},
		Scenario{"confirmation-of-restored-witness", runConfirmationOfRestoredWitness},
		Scenario{"takeover-soon-after-group-rebuild", runTakeoverSoonAfterGroupRebuild},
		Scenario{"takeover-after-voter-removal", runTakeoverAfterVoterRemoval},
		Scenario{"takeover-beside-drained-region", runTakeoverBesideDrainedRegion},
		Scenario{"undrained-region", runUndrainedRegion},
		Scenario{"split-during-drain", runSplitDuringDrain},
		Scenario{"drain-beside-stopped-region", runDrainBesideStoppedRegion},
		Scenario{"drain-of-third-region", runDrainOfThirdRegion},
		Scenario{"renewed-shorter-duration", runRenewedShorterDuration})
	LongDirected = append(LongDirected,
		Scenario{"takeover-during-slow-rolling-restart", func(s *simulation) { s.runTimedRollingRestart((*node).kill) }},
		Scenario{"takeover-during-rolling-reboot", func(s *simulation) { s.runTimedRollingRestart((*node).cutPower) }})
}

// isolateOwner cuts off region a, and returns a function that expects another owner within the promised time.
func (s *simulation) isolateOwner() (expectTakeover func()) {
	s.isolateNodes(s.selectRegion("a"))
	return s.startTakeoverTimer()
}

func (s *simulation) startTakeoverTimer() (expectTakeover func()) {
	bound, isTakenOver := s.getPromiseTime()+takeoverMargin, false
	deadline := s.now + bound
	s.scheduleAfter(bound, func() {
		isTakenOver = cmp.Or(directory.FindGroup(s.directory, s.getScriptNamespace().Group).GetRegion(), "a") != "a"
	})
	return func() {
		s.runFor(max(deadline-s.now, 0) + time.Millisecond)
		s.expectCondition(isTakenOver, "region a is taken over within %s", bound)
	}
}

// runTakeoverDuringRollingRestart cuts off the owner while the replicas of region b restart one at a time.
//
// Expected: the namespace is taken over before the restarts end.
func runTakeoverDuringRollingRestart(s *simulation) {
	const restartCount, restartInterval = 20, scriptDuration / 3
	s.configureScript(3, 3, 3)
	s.witnessCount = 2
	s.startScript()
	s.isolateNodes(s.selectRegion("a"))
	waiter := s.addWaiter("c")
	for index := range restartCount {
		s.groups[1].nodes[index%3].kill(s.now + exchangeTime)
		s.runFor(restartInterval)
	}
	s.expectGranted(waiter)
	s.finishScript()
}

// runTimedRollingRestart stops each replica of region b in turn, for 2 s in every 5 s, under the default timing.
//
// Expected: the takeover is on time.
func (s *simulation) runTimedRollingRestart(stop func(n *node, restartAt time.Duration)) {
	const stopDuration, restartInterval = 2 * time.Second, 5 * time.Second
	s.configureOutages(3)
	s.groupSizes[1], s.policies = drawItem(s.random, 3, 5), s.policies[:1]
	s.startScript()
	s.runFor(s.getPromiseTime())
	replicas := s.groups[1].nodes
	for index := range 7 {
		s.scheduleAfter(time.Duration(index)*restartInterval, func() { stop(replicas[index%len(replicas)], s.now+stopDuration) })
	}
	s.runFor(s.random.drawDuration(0, 2*restartInterval))
	s.isolateOwner()()
}

// runForgottenAcknowledgements delays the owner's renewals, and delivers them to one replica of region b at a time.
// That replica then restarts, and inherits from peers that have not acknowledged them yet, or have forgotten that.
//
// Expected: the owner counts on no acknowledgement that the region has forgotten.
func runForgottenAcknowledgements(s *simulation) {
	s.configureScript(1, drawItem(s.random, 3, 3, 5), 1)
	s.policies = []string{drawItem(s.random, "any-peer", "fast")}
	s.startScript()
	s.holdLock("a", scriptDuration)
	_, followers := s.splitMembers(s.groups[1])
	owner, forgetful := s.selectRegion("a"), followers[:len(followers)/2+1]
	s.dropMessages(allNodes.without(owner), owner, kindDirectory)
	s.dropMessages(owner, allNodes.without(owner).without(newNodeSet(forgetful...)), kindLeaseRequest)
	var delays []*rule
	for _, n := range forgetful {
		delays = append(delays, s.holdMessages(owner, newNodeSet(n), kindLeaseRequest))
	}
	s.runFor(s.random.drawDuration(scriptDuration/2, 2*scriptDuration/3))
	isSimultaneous := s.random.drawBool(0.3)
	for index, n := range forgetful {
		s.removeRules(delays[index])
		s.runFor(exchangeTime / 2)
		s.dropMessages(owner, newNodeSet(n), kindLeaseRequest)
		if !isSimultaneous {
			n.kill(s.now)
			s.runFor(5 * exchangeTime)
		}
	}
	for _, n := range forgetful {
		if isSimultaneous {
			n.kill(s.now)
		}
	}
	s.waitForOwner("b", "c")
	s.finishScript()
}

// startWitnessScript starts two regions and one witness, so that a takeover needs the witness.
func (s *simulation) startWitnessScript() (witness *node) {
	s.configureScript(1, 1)
	s.policies, s.witnessCount = []string{"majority"}, 1
	s.startScript()
	return s.listRegionNodes(witnessRegion)[0]
}

// runTakeoverAfterWitnessErasure empties the disk of the only witness, and later cuts off the owner.
//
// Expected: the other region takes over.
func runTakeoverAfterWitnessErasure(s *simulation) {
	witness := s.startWitnessScript()
	witness.kill(s.now + exchangeTime)
	witness.eraseDisk()
	s.runFor(3 * scriptDuration)
	s.isolateOwner()()
	s.holdLock("b", scriptDuration)
	s.finishScript()
}

// runTakeoverAfterWitnessRebuild rebuilds the only witness on another machine. The owner is later cut off together with the first one.
//
// Expected: the first machine renews no lease, and the other region takes over.
func runTakeoverAfterWitnessRebuild(s *simulation) {
	old := s.startWitnessScript()
	cuts := s.isolateNodes(newNodeSet(old))
	rebuilt := s.rebuildMachine(old, drawItem(s.random, vfs.NewMemory(), old.disk.Clone()))
	held := s.holdLock("a", scriptDuration)
	s.runFor(3 * scriptDuration)
	s.requireHeld(held)
	s.removeRules(cuts...)
	rebuilt.predecessorPeers = s.selectRegion("a").with(newNodeSet(old))
	s.isolateNodes(rebuilt.predecessorPeers)
	s.holdLock("b", scriptDuration)
	s.expectLost(held)
}

// runWitnessRebootDuringSplit cuts off region b, so that the witness cannot catch up, and reboots the witness twice.
//
// Expected: the holder keeps the lock.
func runWitnessRebootDuringSplit(s *simulation) {
	witness := s.startWitnessScript()
	held := s.holdLock("a", scriptDuration)
	s.isolateNodes(s.selectRegion("b"))
	for range 2 {
		s.runFor(scriptDuration)
		s.rebootNodes(witness)
	}
	s.runFor(3 * scriptDuration)
	s.requireHeld(held)
	s.finishScript()
}

// runConfirmationOfRestoredWitness restores the witness to before it confirmed a takeover. It reaches only the old owner.
//
// Expected: the old owner gets no lease, and grants nothing.
func runConfirmationOfRestoredWitness(s *simulation) {
	witness := s.startWitnessScript()
	image := s.saveClusterImage()
	renewals, _ := s.takeOverUnnoticed()
	s.separateNodes(newNodeSet(witness), allNodes, allKinds.without(kindLeaseRequest|kindLeaseReply))
	s.rollBackDisks([]*node{witness}, image, true)
	s.expectWaiting(s.resumeOldOwner(renewals))
	s.finishScript()
}

// runTakeoverSoonAfterGroupRebuild cuts off the owner one change of terms after the new log of another group has registered.
//
// Expected: the takeover is on time.
func runTakeoverSoonAfterGroupRebuild(s *simulation) {
	s.rebuildThirdGroup()
	s.runFor(changeOfTermsTime)
	s.isolateOwner()()
	s.finishScript()
}

func (s *simulation) rebuildThirdGroup() {
	s.configureScript(1, 1, 1)
	s.witnessCount = 2
	s.startScript()
	s.reinitializeGroup(s.groups[2])
	s.waitForCondition("the new log registers", func() bool { return directory.FindGroup(s.directory, "c").StartIndex != 0 })
}

// runTakeoverAfterVoterRemoval removes the group of region d, whose voter then is its acceptor, and then that voter.
// The owner is cut off one change of terms later.
//
// Expected: the takeover is on time, without the confirmation of the removed voter.
func runTakeoverAfterVoterRemoval(s *simulation) {
	voter := s.startScriptWithVoterAsAcceptor()
	s.removeMembers(s.global, []*node{voter}) // It returns within changeOfTermsTime of the removal.
	voter.kill(never)
	s.isolateOwner()()
}

func (s *simulation) startScriptWithVoterAsAcceptor() (voter *node) {
	s.configureScript(1, 1, 1, 1)
	s.witnessCount = 1
	s.startScript()
	s.sendAdminRequest(&meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_RemoveGroup{RemoveGroup: &meridianv1.RemoveGroup{Name: "d"}}})
	s.waitForCondition("the group is removed", func() bool { return directory.FindGroup(s.directory, "d") == nil })
	return s.nodesByName["d-voter"]
}

// drainRegion returns once the terms of the owner's any-peer lease omit region, as the command does.
func (s *simulation) drainRegion(region string) {
	s.setDraining(region, true)
	s.runFor(changeOfTermsTime)
	lease := directory.FindLease(directory.FindGroup(s.directory, "a"), meridianv1.Policy_POLICY_ANY_PEER)
	s.expectCondition(lease.PreviousTerms == nil && len(quorum.ListSets(lease.Terms)) == len(s.groupSizes)-1,
		"region %s leaves the terms within %s", region, changeOfTermsTime)
}

func (s *simulation) startFiveRegionScript() {
	s.configureScript(1, 1, 1, 1, 1)
	s.witnessCount = 2
	s.startScript()
}

// runTakeoverBesideDrainedRegion drains and stops region e, and then cuts off the owner.
//
// Expected: the takeover is on time.
func runTakeoverBesideDrainedRegion(s *simulation) {
	s.startFiveRegionScript()
	held := s.holdLock("a", scriptDuration)
	s.drainRegion("e")
	for _, n := range s.listRegionNodes("e") {
		n.kill(s.faultsEndAt)
	}
	s.requireHeld(held)
	s.isolateOwner()()
	s.finishScript()
}

// runUndrainedRegion ends the drain of region e, and then cuts off regions a and e together.
//
// Expected: region e renews the lease again, so the holder keeps the lock.
func runUndrainedRegion(s *simulation) {
	s.startFiveRegionScript()
	held := s.holdLock("a", scriptDuration)
	s.drainRegion("e")
	s.setDraining("e", false)
	s.runFor(changeOfTermsTime)
	s.isolateNodes(s.selectRegion("a").with(s.selectRegion("e")))
	s.runFor(3 * scriptDuration)
	s.requireHeld(held)
	s.finishScript()
}

// runSplitDuringDrain drains the owner's region, whose namespace cannot move, and then cuts it off together with region b.
//
// Expected: the owner still needs only one other region, so the holder keeps the lock.
func runSplitDuringDrain(s *simulation) {
	s.startFiveRegionScript()
	held := s.holdLock("a", scriptDuration)
	s.dropMessages(allNodes, allNodes, kindImportChunk)
	s.setDraining("a", true)
	s.runFor(scriptDuration)
	s.isolateNodes(s.selectRegion("a").with(s.selectRegion("b")))
	s.runFor(3 * scriptDuration)
	s.requireHeld(held)
	s.finishScript()
}

// runDrainOfThirdRegion drains one of three regions, and cuts off the owner's other peer.
//
// Expected: the drained region still renews the lease, so the holder keeps the lock.
func runDrainOfThirdRegion(s *simulation) {
	s.configureScript(1, 1, 1)
	s.startScript()
	held := s.holdLock("a", scriptDuration)
	s.setDraining("c", true)
	s.runFor(scriptDuration)
	s.isolateNodes(s.selectRegion("b"))
	s.runFor(3 * scriptDuration)
	s.requireHeld(held)
	s.finishScript()
}

// runDrainBesideStoppedRegion drains and stops one of four regions. It then drains another, which keeps running, and cuts off the owner.
//
// Expected: the stopped region does not return to the terms in place of the running one, so the takeover is on time.
func runDrainBesideStoppedRegion(s *simulation) {
	s.configureScript(1, 1, 1, 1)
	s.witnessCount = 1
	s.startScript()
	regions := drawItem(s.random, []string{"c", "d"}, []string{"d", "c"})
	s.drainRegion(regions[0])
	for _, n := range s.listRegionNodes(regions[0]) {
		n.kill(s.faultsEndAt)
	}
	s.setDraining(regions[1], true)
	s.runFor(changeOfTermsTime)
	s.isolateOwner()()
	s.finishScript()
}

// runRenewedShorterDuration lowers the duration, and lets the owner renew under the new terms.
//
// Expected: the previous terms stay until their promises have expired.
func runRenewedShorterDuration(s *simulation) {
	s.configureScript(1, 1, 1)
	s.startScript()
	s.setDuration(scriptDuration / 3)
	s.runFor(changeOfTermsTime)
	lease := directory.FindLease(directory.FindGroup(s.directory, "a"), meridianv1.Policy_POLICY_ANY_PEER)
	s.expectCondition(lease.PreviousTerms != nil, "the longer terms are not retired after %s", changeOfTermsTime)
	s.finishScript()
}
