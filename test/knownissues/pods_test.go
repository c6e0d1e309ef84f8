package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

// A new pod without its predecessor's markers starts exactly as after a reboot.
func TestLockSurvivesNewPodsWithoutMarkers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	grant := c.acquireLock()

	c.rebootNodes("us-east-1", "us-east-2", "us-east-3")
	const causePattern = "discarded its locks: true"
	knownissuetest.ExpectFailure(t, c.checkGrantSurvives(grant, causePattern), causePattern)
}
