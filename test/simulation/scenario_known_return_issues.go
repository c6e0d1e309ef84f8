package simulation

// RevertDuringGlobalRecovery is one of KnownIssues.
var RevertDuringGlobalRecovery = Scenario{"revert-during-global-recovery", runRevertDuringGlobalRecovery}

func init() { KnownIssues = append(KnownIssues, RevertDuringGlobalRecovery) }

// runRevertDuringGlobalRecovery is runRevertOfOneGroupToLostBranch, but the voters reboot as group b is reverted.
//
// Expected: the holder in region a keeps its lock.
func runRevertDuringGlobalRecovery(s *simulation) {
	newerImage := s.revertClusterAndRecover()
	held, logID := s.holdLock("a", scriptDuration), s.directory.LogId
	s.rebootNodes(s.global.nodes...)
	s.rollBackDisks(s.groups[1].nodes, newerImage, true)
	s.runFor(s.getRecoveryTime())
	s.finishKnownIssue(held.Deadline() != 0, "%s did not survive; the global log has a new ID: %t", held, s.directory.LogId != logID)
}
