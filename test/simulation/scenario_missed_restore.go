package simulation

import (
	"slices"
	"time"

	"github.com/cinderholt/meridian/internal/config"
)

// In these scenarios a machine is powered off or cut off during a restore, and returns with its disk.

func (s *simulation) buildConfigWithoutNodes(nodes ...*node) *config.Config {
	edited := *s.config
	edited.Nodes = slices.DeleteFunc(slices.Clone(edited.Nodes), func(n config.Node) bool {
		return newNodeSet(nodes...).contains(s.nodesByName[n.Name])
	})
	return &edited
}

// restoreWithout cuts the power of missing, and restores a current backup on the other nodes. It attests missing as stopped if isAttested.
func (s *simulation) restoreWithout(missing *node, isAttested bool) {
	backup := s.directory
	missing.cutPower(never)
	restored := s.selectNodes(func(n *node) bool { return n != missing && !n.isDestroyed })
	s.reinitializeNodes(restored, backup)
	for _, n := range restored {
		n.wallClockError = 0 // Step 1 of the runbook's restore.
		n.start()
	}
	s.runFor(10 * time.Second)
	if isAttested {
		s.attestStopped(missing)
		s.runFor(10 * time.Second)
	}
}

// runReturnOfReplica restores a cluster while one of three replicas is powered off. The file adds a replica, and omits a destroyed one.
//
// Expected: the cluster serves after that replica has booted with the current file.
func (s *simulation) runReturnOfReplica(isOtherDestroyed, isAttested bool) {
	s.configureScript(3, 1)
	s.policies, s.needsWallClocks, s.hasSpares = []string{"pinned"}, true, true
	s.startScript()
	other, missing := s.groups[0].nodes[0], s.groups[0].nodes[2]
	if isOtherDestroyed {
		other.destroy()
		s.config = s.buildConfigWithoutNodes(other)
	}
	s.restoreWithout(missing, isAttested)
	s.expectGrantAfterReturn(missing)
}

// runReturnOfOnlyReplica restores a cluster while the only replica of a group is powered off. That node may also be a voter.
//
// Expected: the cluster serves after it has booted with the current file.
func (s *simulation) runReturnOfOnlyReplica(isVoter bool) {
	s.configureScript(1, 1, 1)
	s.policies, s.needsWallClocks, s.hasSeparateVoters = []string{"pinned"}, true, !isVoter
	s.startScript()
	missing := s.groups[2].nodes[0]
	s.restoreWithout(missing, true)
	s.expectGrantAfterReturn(missing)
}

func (s *simulation) expectGrantAfterReturn(missing *node) {
	missing.config = s.config
	missing.start()
	s.startRepairs()
	waiter := s.addWaiter("a")
	s.runFor(2 * s.getRecoveryTime())
	s.expectGranted(waiter)
}

// runReconnectionOfVoter restores a cluster while region c is cut off, and then reconnects it.
//
// Expected: the restored voters keep running, and the cluster serves once the old one is stopped and attested.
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
			s.failCheck(checkNoFailure, "the restored voter %s exited after the reconnection", n)
		}
	}
	for _, n := range s.nodes {
		n.wallClockError = 0 // Step 1 of the runbook's restore.
	}
	if oldVoter := s.global.nodes[2]; !isRestoredFirst {
		s.requireOnlyWarning("keep its data")
		oldVoter.kill(never)
		s.runFor(scriptDuration)
		s.attestStopped(oldVoter)
		s.runFor(time.Minute)
		oldVoter.start()
	}
	s.runFor(s.getRecoveryTime())
	s.waitForGrant(s.addWaiter("a"))
	s.waitUntil(s.checkMembersVote)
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
	s.runFor(s.getRecoveryTime())
	s.expectGranted(waiter)
}
