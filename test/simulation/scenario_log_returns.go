package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/protocol"
)

func init() {
	LongDirected = append(LongDirected,
		Scenario{"revert-of-one-group-to-lost-branch", runRevertOfOneGroupToLostBranch},
		Scenario{"init-beside-outdated-group", runInitBesideOutdatedGroup},
		Scenario{"new-history-after-report", runNewHistoryAfterReport},
	)
}

// runRevertOfOneGroupToLostBranch reverts the cluster to an older image. After its recovery, only group b is reverted to a newer one.
//
// Expected: the holder in region a keeps its lock, and group b serves again.
func runRevertOfOneGroupToLostBranch(s *simulation) {
	newerImage := s.revertClusterAndRecover()
	s.expectOnlyFaultyGroupLosesLocks(func() { s.rollBackDisks(s.groups[1].nodes, newerImage, true) })
}

// revertClusterAndRecover returns an image of the lost branch.
func (s *simulation) revertClusterAndRecover() clusterImage {
	s.startPinnedScript(1, 1, 1)
	olderImage := s.saveClusterImage()
	s.createNamespace(laterNamespace)
	s.waitForCondition("the namespace is created", func() bool { return directory.FindNamespace(s.directory, laterNamespace) != nil })
	s.runFor(scriptDuration)
	newerImage := s.saveClusterImage()
	s.rollBackDisks(s.nodes, olderImage, true)
	s.runFor(s.getRecoveryTime())
	return newerImage
}

// runInitBesideOutdatedGroup initializes the first voter with the file from before two others were added. The only
// replica of group b has that file too, until the operator corrects it.
//
// Expected: the holder in region a keeps its lock, and group b serves again.
func runInitBesideOutdatedGroup(s *simulation) {
	outdatedConfig, backup := s.startGrownScript(1, 1)
	s.expectOnlyFaultyGroupLosesLocks(func() {
		reloadConfig(s.groups[1].nodes, outdatedConfig)
		s.initializeFirstVoter(outdatedConfig, backup)
		s.runFor(20 * time.Second)
		reloadConfig(s.nodes, s.config)
		s.runFor(s.getRecoveryTime())
		s.global.nodes[0].kill(never) // s.directory follows the leaders of both logs.
	})
}

// expectOnlyFaultyGroupLosesLocks calls injectFault while a client in region a holds the lock. It then moves the namespace to group b.
func (s *simulation) expectOnlyFaultyGroupLosesLocks(injectFault func()) {
	held := s.holdLock("a", scriptDuration)
	logID, historyID := s.directory.LogId, directory.FindGroup(s.directory, "b").HistoryId
	injectFault()
	s.runFor(s.getRecoveryTime())
	s.expectCondition(s.directory.LogId == logID, "the global log keeps its ID")
	s.expectCondition(directory.FindGroup(s.directory, "b").HistoryId != historyID, "group b has registered a new history")
	s.moveOperator("b")
	s.startMove("b")
	s.waitForOwner("b")
	s.requireHeld(held)
	s.releaseLock(held)
	s.waitForGrant(s.addContender("a"))
}

// runNewHistoryAfterReport restores the voters. Group b reports, and reboots before the last report. That of its
// earlier history says nothing about the grants that it may have made under another log meanwhile.
//
// Expected: group b registers only after the recovery's wait.
func runNewHistoryAfterReport(s *simulation) {
	s.startPinnedScript(1, 1, 1)
	delayed := s.isolateNodes(newNodeSet(s.groups[2].nodes...))
	s.reinitializeNodes(s.global.nodes, s.directory)
	s.waitForCondition("group b reports", func() bool { return directory.FindRecoveryGroup(s.directory.GetRecovery(), "b").GetReported() })
	s.rebootNodes(s.groups[1].nodes...)
	s.removeRules(delayed...)
	s.runFor(protocol.MaxValidity)
	s.expectCondition(directory.FindGroup(s.directory, "c").LogId != 0, "group c has registered")
	s.expectCondition(directory.FindGroup(s.directory, "b").LogId == 0, "group b has not registered")
	s.runFor(s.getRecoveryTime())
	s.waitForGrant(s.addContender("a"))
}
