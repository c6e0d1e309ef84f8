package simulation

import "testing"

func TestRestoredClusterServesAfterTheReturnOfANode(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{"replica-beside-no-destroyed-one", func(s *simulation) { s.runReturnOfReplica(false, false) }}, 6)
	runSeeds(t, Scenario{"attested-replica", func(s *simulation) { s.runReturnOfReplica(true, true) }}, 6)
	runSeeds(t, Scenario{"only-replica-without-voter", func(s *simulation) { s.runReturnOfOnlyReplica(false) }}, 6)
}

func TestRestoreEndsWithOneReturnedAndOneDestroyedReplica(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{"return-beside-destroyed-replica", func(s *simulation) { s.runReturnOfReplica(true, false) }}, 6)
}

func TestRestoreEndsWithAReturnedVoterThatHasTheOnlyReplica(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{"only-replica-with-voter", func(s *simulation) { s.runReturnOfOnlyReplica(true) }}, 6)
}

func TestRestoredVotersSurviveTheReconnectionOfAnOldOne(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{"reconnection-of-old-voter", func(s *simulation) { s.runReconnectionOfVoter(false) }}, 6)
	runSeeds(t, Scenario{"reconnection-of-restored-voter", func(s *simulation) { s.runReconnectionOfVoter(true) }}, 6)
}

func TestRepeatedRestoreOfReturnedReplicasNeedsNoAttestation(t *testing.T) {
	t.Parallel()
	runSeeds(t, Scenario{"repeated-restore-of-replicas", func(s *simulation) { s.runLateRestoreOfReplicas(true) }}, 60)
	runSeeds(t, Scenario{"late-restore-of-replicas", func(s *simulation) { s.runLateRestoreOfReplicas(false) }}, 6)
}
