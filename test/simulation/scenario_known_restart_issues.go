package simulation

import (
	"slices"
	"time"
)

// These scenarios are elements of KnownIssues in which an operator stops or reconnects nodes as the manual says.
var (
	ReconnectionOfOldVoter    = Scenario{"reconnection-of-old-voter", func(s *simulation) { s.runReconnectionOfVoter(false) }}
	RepeatedRestoreOfReplicas = Scenario{"repeated-restore-of-replicas", func(s *simulation) { s.runLateRestoreOfReplicas(true) }}
)

// runReconnectionOfVoter restores a cluster while region c is cut off, and then reconnects it.
//
// Expected: the restored voters keep running.
func (s *simulation) runReconnectionOfVoter(isRestoredFirst bool) {
	s.startPinnedScript(1, 1, 1)
	backup, region := s.directory, s.selectRegion("c")
	s.isolateNodes(region)
	s.reinitializeNodes(s.selectNodes(allNodes.without(region).contains), backup)
	if isRestoredFirst {
		s.reinitializeNodes(s.selectNodes(region.contains), backup)
	}
	s.runFor(10 * time.Second)
	reconnectedAt := s.now
	s.healNetwork()
	s.runFor(20 * time.Second)
	for _, n := range s.global.nodes {
		if !region.contains(n) && (!n.isRunning || n.startedAt > reconnectedAt) {
			s.failCheck(CheckKnownIssue, "the restored voter %s exited after the reconnection", n)
		}
	}
}

// runLateRestoreOfReplicas restores a cluster while two of three replicas are powered off. They
// are restored later, after they have run with their old disks if doOldDisksRun.
//
// Expected: the cluster then serves without an attestation.
func (s *simulation) runLateRestoreOfReplicas(doOldDisksRun bool) {
	s.startPinnedScript(3, 1)
	g, backup := s.groups[0], s.directory
	missing := g.nodes[1:3]
	for _, n := range missing {
		n.cutPower(never)
	}
	for _, n := range s.nodes {
		n.wallClockError = 0 // Step 1 of the runbook's restore.
	}
	s.reinitializeNodes(s.selectNodes(func(n *node) bool { return !slices.Contains(missing, n) }), backup)
	if s.runFor(10 * time.Second); doOldDisksRun {
		for _, n := range missing {
			n.start()
		}
		s.runFor(10 * time.Second)
	}
	for _, n := range missing {
		s.restoreNode(n, restorePlan{backup: backup}, s.now)
		n.start()
		s.runFor(scriptDuration)
	}
	waiter := s.addWaiter("a")
	if s.runFor(s.getRecoveryTime()); waiter.grant != nil {
		return
	}
	warnings := s.buildStatusReport().Warnings
	s.attestStopped(g.nodes...)
	s.runFor(s.getRecoveryTime())
	s.waitForGrant(waiter)
	s.failCheck(CheckKnownIssue, "there was no grant within %s of the last init: %s", s.getRecoveryTime(), warnings[0].Message)
}
