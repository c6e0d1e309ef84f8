package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/test/simulation"
)

func TestLongHolderSurvivesARestartAfterALongStop(t *testing.T) {
	expectSimulatedFailure(t, simulation.RestartAfterLongStop, `lost its lock \(global recovery: false\).*no majority can prove`)
}

func TestLongHolderSurvivesAStopOfTheCluster(t *testing.T) {
	expectSimulatedFailure(t, simulation.LongStopOfCluster, `lost its lock \(global recovery: true\).*the group was stopped for long`)
}
