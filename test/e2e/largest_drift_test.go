package e2e

import (
	"testing"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestCommandKeepsItsLockUnderTheLargestClockDrift(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: []string{usEast, "eu-central", "sa-east"}, Timing: config.Timing{MaxClockDrift: 0.5}, EditConfig: addLockIdentity})
	c.newIdentityCLI(lockIdentity).runCommand("lock", "--ttl", "15s", "us-east/job", "--", "sleep", "45")
}
