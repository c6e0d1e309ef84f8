package simulation

import "testing"

func TestLockSurvivesASecondLogWhileTheGlobalGroupIsDown(t *testing.T) {
	t.Parallel()
	runSeeds(t, secondLogInOutage, 6)
}

func TestLockSurvivesAnInitWithAnOutdatedFile(t *testing.T) {
	t.Parallel()
	runSeeds(t, initBesideOutdatedReplica, 4)
}

func TestTwoGlobalLogsNeverBothGrant(t *testing.T) {
	t.Parallel()
	runSeeds(t, groupsAlternateLogs, 4)
}
