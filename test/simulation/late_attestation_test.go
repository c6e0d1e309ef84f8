package simulation

import (
	"slices"
	"testing"
)

// This is LateAttestationOfRestoredReplica with a one-way cut instead of a stop. The other nodes
// cannot tell them apart.
func TestLateFalseAttestationOfTheRestoredReplicaGivesOneHolder(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{"late-false-attestation-of-restored-replica", func(s *simulation) {
		waiter, restored := s.yieldToRestoredReplica()
		gatewayCuts := slices.Clone(s.network.rules)
		s.runFor(scriptDuration)
		s.dropMessages(newNodeSet(restored), allNodes.without(newNodeSet(append(s.listGateways("a"), restored)...)), allKinds)
		s.waitForGlobalRecovery()
		s.removeRules(gatewayCuts...) // The gateway of the holder learns the directory.
		s.dropMessages(newNodeSet(s.listGateways("a")...), allNodes.without(newNodeSet(append(s.listGateways("a"),
			restored)...)), allKinds)
		held := s.holdLock("a", scriptDuration)
		s.attestStopped(restored)
		reloadConfig(s.nodes, s.buildConfigWithoutNodes(restored))
		s.runFor(s.getRecoveryTime())
		s.requireHeld(held)
		s.expectWaiting(waiter)
	}}, 6)
}
