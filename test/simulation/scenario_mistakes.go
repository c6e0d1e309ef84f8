package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/config"
)

var directedMistakes = []Scenario{
	{"restore-after-fast-clocks-without-reboot", runRestoreAfterFastClocksWithoutReboot},
	{"restore-after-fast-clocks-with-higher-generation", runRestoreAfterFastClocksWithHigherGeneration},
	{"late-stop-of-restored-replica", runLateStopOfRestoredReplica},
	{"restore-after-longer-duration", runRestoreAfterLongerDuration},
	{"init-without-backup", runInitWithoutBackup},
	{"repeated-restore", runRepeatedRestore},
	{"reinitialized-voters", runReinitializedVoters},
	{"region-left-running", runRegionLeftRunning},
	{"deleted-region-left-running", runDeletedRegionLeftRunning},
	{"init-on-live-members", runInitOnLiveMembers},
	{"group-rollback", (*simulation).runGroupRollback},
	{"global-rollback", (*simulation).runGlobalRollback},
	{"cluster-rollback", (*simulation).runClusterRollback},
	{"false-disk-attestation", runFalseDiskAttestation},
	{"false-destruction", runFalseDestruction},
}

// startMistakeScript starts three regions whose clients contend for a lock under any policy.
func (s *simulation) startMistakeScript() {
	s.configureScript(drawItem(s.random, 1, 3), 1, 1)
	s.policies = []string{drawItem(s.random, "any-peer", "majority", "fast", "pinned")}
	s.needsWallClocks = true
	s.startScript()
	s.startRepairs()
	s.startLongHolders()
	s.runFor(time.Second)
}

// advanceHistory raises the duration and the tokens, and may move the namespace.
func (s *simulation) advanceHistory() {
	s.setDuration(drawItem(s.random, scriptDuration, longestDuration))
	s.startMove(drawItem(s.random, "a", "b"))
	s.runFor(3 * time.Second)
	s.consumeTokens(40)
	s.holdLockUntilEnd(s.drawRegion())
	s.addContender(s.drawRegion())
}

func (s *simulation) holdLockUntilEnd(region string) {
	held := s.holdLock(region, s.getLongestTTL())
	s.pollUntil(time.Second/2, func() bool {
		if s.now >= s.faultsEndAt {
			s.releaseLock(held)
		}
		return s.now >= s.faultsEndAt
	})
}

// consumeTokens acquires and releases the lock grantCount times.
func (s *simulation) consumeTokens(grantCount int) {
	c := s.addClient(s.listGateways("a"), scriptDuration)
	for range grantCount {
		c.runStep(func() {
			c.acquire(&clientcore.Acquisition{Namespace: scriptNamespace, Name: scriptLock, Wait: true}, func(g *grant) { g.release("") })
		})
		s.runFor(exchangeTime)
	}
}

// runRestoreAfterLongerDuration restores a backup that predates a longer duration.
//
// Expected: the new cluster outwaits the grants of the longer duration, and then serves.
func runRestoreAfterLongerDuration(s *simulation) {
	s.startMistakeScript()
	backup := s.directory
	s.setDuration(longestDuration)
	s.runFor(3 * time.Second)
	s.restoreCluster(restorePlan{backup: backup})
	s.finishMistakes()
}

// runInitWithoutBackup starts a new cluster at once, with or without a higher generation.
//
// Expected: no new grant overlaps an earlier one, tokens keep rising, and the cluster serves again.
func runInitWithoutBackup(s *simulation) {
	s.startMistakeScript()
	s.advanceHistory()
	s.restoreCluster(restorePlan{raisesGeneration: s.random.drawBool(0.5)})
	s.finishMistakes()
}

// runRepeatedRestore restores one backup twice with one generation.
//
// Expected: the second restore repeats no token of the first.
func runRepeatedRestore(s *simulation) {
	s.startMistakeScript()
	backup := s.directory
	s.restoreCluster(restorePlan{backup: backup, raisesGeneration: s.random.drawBool(0.5)})
	s.runFor(s.getRecoveryTime())
	s.advanceHistory()
	s.restoreCluster(restorePlan{backup: backup})
	s.finishMistakes()
}

// runReinitializedVoters starts a new global log while the replicas follow the old one.
//
// Expected: no new grant overlaps an earlier one, tokens keep rising, and the cluster serves again.
func runReinitializedVoters(s *simulation) {
	s.startMistakeScript()
	backup := drawItem(s.random, nil, s.directory)
	s.advanceHistory()
	s.reinitializeNodes(s.global.nodes, backup)
	for range 20 { // The new log's index overtakes the old one's.
		s.runFor(time.Second)
		s.startMove(s.drawRegion())
		s.setDuration(drawDelegationDuration(s.random))
	}
	s.runFor(s.getRecoveryTime())
	s.finishMistakes()
}

// runRegionLeftRunning restores every region but the owner, which is cut off and returns later.
//
// Expected: the new cluster grants nothing while the old owner may still serve.
func runRegionLeftRunning(s *simulation) {
	s.startMistakeScript()
	backup, owner := s.directory, s.selectRegion("b")
	s.startMove("b")
	s.runFor(3 * time.Second)
	// The new voters elect a leader only once all of them run.
	owner = owner.without(newNodeSet(s.global.nodes...))
	cuts := s.isolateNodes(owner)
	s.restoreCluster(restorePlan{backup: backup, leftRunning: owner, raisesGeneration: s.random.drawBool(0.5)})
	s.runFor(s.getRecoveryTime())
	s.removeRules(cuts...)
	s.runFor(s.getRecoveryTime())
	s.finishMistakes()
}

// runDeletedRegionLeftRunning restores without the owner's region in the
// configuration, although it still runs. Only the backup lists its group.
//
// Expected: the new cluster waits for that group, and grants nothing.
func runDeletedRegionLeftRunning(s *simulation) {
	s.startMistakeScript()
	backup, complete, reduced := s.directory, s.config, *s.config
	s.startMove("c")
	s.runFor(3 * time.Second)
	s.holdLockUntilEnd("c")
	reduced.Nodes = slices.DeleteFunc(slices.Clone(reduced.Nodes), func(n config.Node) bool { return n.Region == "c" })
	s.config = &reduced
	s.restoreCluster(restorePlan{backup: backup, leftRunning: s.selectRegion("c")})
	contender := s.addContender("a")
	s.runFor(s.getRecoveryTime())
	s.config = complete
	s.expectWaiting(contender)
	s.finishMistakes()
}

// runInitOnLiveMembers empties a majority of a running group of either tier, and runs init on it.
//
// Expected: no new grant overlaps an earlier one, tokens keep rising, and the cluster serves again.
func runInitOnLiveMembers(s *simulation) {
	s.startMistakeScript()
	s.advanceHistory()
	g := drawItem(s.random, s.groups[0], s.global)
	s.reinitializeNodes(g.nodes[:len(g.nodes)/2+1], nil)
	s.separateNodes(newNodeSet(g.nodes[len(g.nodes)/2+1:]...), newNodeSet(g.nodes...), allKinds)
	s.runFor(5 * time.Second)
	s.attestAllDisksCurrent(g)
	s.runFor(s.getRecoveryTime())
	s.finishMistakes()
}

// runRollback restores the disks of the nodes that selectNodes returns. No operator helps afterwards.
//
// Expected: no new grant overlaps an earlier one, tokens keep rising, and the cluster serves again.
func (s *simulation) runRollback(selectNodes func() []*node) {
	s.startMistakeScript()
	image := s.saveClusterImage()
	s.advanceHistory()
	s.rollBackDisks(selectNodes(), image, s.random.drawBool(0.5))
	s.runFor(3 * time.Second)
	s.startMove(s.drawRegion())
	s.finishMistakes()
}

func (s *simulation) runGroupRollback() {
	s.runRollback(func() []*node { return s.findGroup(s.getScriptNamespace().Group).nodes })
}

func (s *simulation) runGlobalRollback() { s.runRollback(func() []*node { return s.global.nodes }) }

func (s *simulation) runClusterRollback() { s.runRollback(func() []*node { return s.nodes }) }

// runFalseDiskAttestation attests a rolled back majority as current while the only current disk is down.
//
// Expected: no new grant overlaps an earlier one, tokens keep rising, and the cluster serves again.
func runFalseDiskAttestation(s *simulation) {
	s.startMistakeScript()
	g, image := s.groups[0], s.saveClusterImage()
	s.advanceHistory()
	for _, n := range g.nodes[len(g.nodes)/2+1:] {
		n.kill(s.now + scriptDuration*2)
	}
	s.rollBackDisks(g.nodes[:len(g.nodes)/2+1], image, s.random.drawBool(0.5))
	s.runFor(time.Second + exchangeTime)
	s.attestAllDisksCurrent(g)
	s.runFor(scriptDuration)
	s.finishMistakes()
}

// runFalseDestruction attests the running owner as destroyed.
//
// Expected: the attestation is rejected.
func runFalseDestruction(s *simulation) {
	s.startMistakeScript()
	s.attestLiveRegionDestroyed("a")
	s.expectOwner("a")
	s.finishMistakes()
}

// restoreAfterFastClocks lets the cluster recover from a power failure while its wall clocks are an
// hour fast. It then corrects them, and restores an earlier backup. markerCount replicas keep their markers.
func (s *simulation) restoreAfterFastClocks(markerCount int, raisesGeneration bool) (previous *grant) {
	s.livenessTimeout += 2 * time.Minute
	s.configureScript(3, 1, 1)
	s.needsWallClocks = true
	s.startScript()
	backup := s.directory
	for _, n := range s.nodes {
		n.wallClockError = time.Hour
		n.cutPower(s.now + exchangeTime)
	}
	previous = s.waitForGrant(s.addContender("a"))
	s.runFor(time.Second)
	for _, n := range s.nodes {
		n.wallClockError = 0
	}
	notRebooted := newNodeSet(s.groups[0].nodes[3-markerCount:]...)
	s.restoreCluster(restorePlan{backup: backup, notRebooted: notRebooted, raisesGeneration: raisesGeneration})
	for _, n := range s.selectNodes(allNodes.without(notRebooted).contains) {
		n.cutPower(s.now + exchangeTime)
	}
	return previous
}

// runRestoreAfterFastClocksWithoutReboot empties every disk, and reboots every machine but one replica's.
//
// Expected: the lock's token rises.
func runRestoreAfterFastClocksWithoutReboot(s *simulation) {
	s.restoreAfterFastClocks(1, false)
	s.waitForGrant(s.addContender("a"))
}

// runRestoreAfterFastClocksWithHigherGeneration also raises the generation.
//
// Expected: the same.
func runRestoreAfterFastClocksWithHigherGeneration(s *simulation) {
	s.restoreAfterFastClocks(1, true)
	s.waitForGrant(s.addContender("a"))
}

// runMoveAfterClockSetback sets the voters' wall clocks back in a new cluster.
//
// Expected: the namespace moves within the liveness timeout.
func runMoveAfterClockSetback(s *simulation) {
	s.configureScript(1, 1, 1)
	s.clusterAge, s.needsWallClocks = 0, true
	s.startScript()
	s.expectCondition(s.moveAfterClockSetback(), "the namespace moves within %s", s.livenessTimeout)
	s.finishScript()
}

// moveAfterClockSetback sets the voters' wall clocks back by 90 s, and then requests a move repeatedly until the liveness timeout.
func (s *simulation) moveAfterClockSetback() (isMoved bool) {
	for _, n := range s.global.nodes {
		n.wallClockError -= 90 * time.Second
	}
	hasMoved := func() bool { return s.getScriptNamespace().GetGroup() == "b" }
	for deadline := s.now + s.livenessTimeout; s.now < deadline && !hasMoved(); s.startMove("b") {
		s.runFor(scriptDuration)
	}
	return hasMoved()
}
