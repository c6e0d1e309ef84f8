package simulation

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
)

// These scenarios are elements of KnownIssues in which a machine is powered off during a restore, and returns with its disk.
var (
	ReturnBesideDestroyedReplica    = Scenario{"return-beside-destroyed-replica", func(s *simulation) { s.runReturnOfReplica(true, false) }}
	ReturnOfVoterWithTheOnlyReplica = Scenario{"return-of-voter-with-the-only-replica", func(s *simulation) { s.runReturnOfOnlyReplica(true) }}
)

func (s *simulation) buildConfigWithoutNodes(nodes ...*node) *config.Config {
	edited := *s.config
	edited.Nodes = slices.DeleteFunc(slices.Clone(edited.Nodes), func(n config.Node) bool {
		return newNodeSet(nodes...).contains(s.nodesByName[n.Name])
	})
	return &edited
}

// restoreWithout cuts the power of missing, and restores a current backup on the other nodes. It attests missing as stopped if isAttested.
func (s *simulation) restoreWithout(missing *node, isAttested bool) (backup *meridianv1.Directory) {
	backup = s.directory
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
	return backup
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
	s.expectGrantAfterReturn(missing, s.restoreWithout(missing, isAttested))
}

// runReturnOfOnlyReplica restores a cluster while the only replica of a group is powered off. That node may also be a voter.
//
// Expected: the cluster serves after it has booted with the current file.
func (s *simulation) runReturnOfOnlyReplica(isVoter bool) {
	s.configureScript(1, 1, 1)
	s.policies, s.needsWallClocks, s.hasSeparateVoters = []string{"pinned"}, true, !isVoter
	s.startScript()
	missing := s.groups[2].nodes[0]
	s.expectGrantAfterReturn(missing, s.restoreWithout(missing, true))
}

// expectGrantAfterReturn starts missing. It reports the known issue only if a restore of that node then ends the outage.
func (s *simulation) expectGrantAfterReturn(missing *node, backup *meridianv1.Directory) {
	missing.config = s.config
	missing.start()
	s.startRepairs()
	waiter, timeout := s.addWaiter("a"), 2*s.getRecoveryTime()
	if s.runFor(timeout); waiter.grant != nil {
		return
	}
	s.restoreNode(missing, restorePlan{backup: backup}, s.now)
	missing.start()
	s.runFor(s.getRecoveryTime())
	s.waitForGrant(waiter)
	s.failCheck(CheckKnownIssue, "there was no grant within %s of the return of %s", timeout, missing)
}
