package simulation

import (
	"time"

	"github.com/cinderholt/meridian/internal/directory"
)

// These scenarios are elements of KnownIssues in which one group's contradiction starts a new global log.
var (
	RevertOfOneGroupToLostBranch = Scenario{"revert-of-one-group-to-lost-branch", runRevertOfOneGroupToLostBranch}
	InitBesideOutdatedGroup      = Scenario{"init-beside-outdated-group", runInitBesideOutdatedGroup}
)

func init() { KnownIssues = append(KnownIssues, RevertOfOneGroupToLostBranch, InitBesideOutdatedGroup) }

// runRevertOfOneGroupToLostBranch reverts the cluster to an older image. After its recovery, only group b is reverted to a newer one.
//
// Expected: the holder in region a keeps its lock.
func runRevertOfOneGroupToLostBranch(s *simulation) {
	s.startPinnedScript(1, 1, 1)
	olderImage := s.saveClusterImage()
	s.createNamespace(laterNamespace)
	s.waitForCondition("the namespace is created", func() bool { return directory.FindNamespace(s.directory, laterNamespace) != nil })
	s.runFor(scriptDuration)
	newerImage := s.saveClusterImage()
	s.rollBackDisks(s.nodes, olderImage, true)
	s.runFor(s.getRecoveryTime())
	s.recordLossOfGrant(func() { s.rollBackDisks(s.groups[1].nodes, newerImage, true) })
}

// runInitBesideOutdatedGroup initializes the first voter with the file from before two others were added. The only
// replica of group b has that file too, until the operator corrects it.
//
// Expected: the holder in region a keeps its lock.
func runInitBesideOutdatedGroup(s *simulation) {
	outdatedConfig, backup := s.startGrownScript(1, 1)
	s.recordLossOfGrant(func() {
		reloadConfig(s.groups[1].nodes, outdatedConfig)
		s.initializeFirstVoter(outdatedConfig, backup)
		s.runFor(20 * time.Second)
		reloadConfig(s.nodes, s.config)
	})
}

// recordLossOfGrant calls injectFault while a client in region a holds the lock, and then waits for the next grant.
func (s *simulation) recordLossOfGrant(injectFault func()) {
	held := s.holdLock("a", scriptDuration)
	logID := s.directory.LogId
	injectFault()
	s.runFor(s.getRecoveryTime())
	s.recordKnownIssue(held.Deadline() != 0, "%s did not survive (new global log: %t)", held, s.directory.LogId != logID)
	s.releaseLock(held)
	s.waitForGrant(s.addContender("a"))
}
