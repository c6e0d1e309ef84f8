package simulation

import "testing"

func TestLockSurvivesASecondLogWhileTheGlobalGroupIsDown(t *testing.T) {
	t.Parallel()
	runSeeds(t, secondLogInOutage, 6)
}
