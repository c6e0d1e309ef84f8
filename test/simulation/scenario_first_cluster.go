package simulation

// In these scenarios `init --first-cluster` is false, and init could not reach the nodes that show it.

import (
	"github.com/cinderholt/meridian/internal/regional"
)

func init() {
	LongDirected = append(LongDirected,
		Scenario{"first-cluster-beside-earlier-replica", runFirstClusterBesideEarlierReplica},
		Scenario{"first-cluster-beside-unlisted-replica", runFirstClusterBesideUnlistedReplica},
	)
}

// initializeFirstCluster reboots nodes with new stores, so that nothing on them shows the earlier cluster.
func (s *simulation) initializeFirstCluster(nodes []*node) {
	s.needsRestore = true
	for _, n := range nodes {
		n.recordDiscardedHistory()
		n.cutPower(s.now + exchangeTime)
		n.emptyDataDirectory()
		if n.Voter {
			s.requireNoError(n.initializeVoter(n.config, nil, false))
		}
		if n.Group != "" {
			s.requireNoError(regional.Initialize(n.disk, n.config, n.Node))
		}
	}
}

// runFirstClusterBesideEarlierReplica keeps only the store of a group that does not own the lock. The
// holder hears nothing.
//
// Expected: that group's report restores the wait, so the next grant follows the holder's deadline.
func runFirstClusterBesideEarlierReplica(s *simulation) {
	s.startPinnedScript(1, 1)
	held := s.holdLock("a", scriptDuration)
	s.isolateNodes(newNodeSet(s.listGateways("a")...))
	s.initializeFirstCluster(s.selectNodes(func(n *node) bool { return n.Voter || n == s.groups[0].nodes[0] }))
	waiter := s.addWaiter("b")
	s.runFor(s.getRecoveryTime())
	s.waitForGrant(waiter)
	s.expectLost(held)
}

// runFirstClusterBesideUnlistedReplica omits the replica that serves the lock. It still reaches the voters.
//
// Expected: the new cluster grants nothing while that replica runs.
func runFirstClusterBesideUnlistedReplica(s *simulation) {
	_, servingSide := s.restoreBesideUnlistedReplica()
	s.separateNodes(newNodeSet(s.listGateways("a")...), ^servingSide, allKinds)
	s.initializeFirstCluster(s.selectNodes(allNodes.without(servingSide).contains))
	waiter := s.addWaiter("b")
	s.runFor(s.getRecoveryTime())
	s.expectWaiting(waiter)
}
