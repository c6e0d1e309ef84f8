package knownissues

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestCommandKeepsItsLockUnderTheLargestClockDrift(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: config.Timing{MaxClockDrift: 0.5}})
	output, err := c.newCommand("lock", "--ttl", "15s", "us-east/job", "--", "sleep", "45").CombinedOutput()
	if err != nil {
		require.Contains(t, string(output), "not renewed in time")
	}
	expectFailure(t, err == nil, "the command runs to its end")
}
