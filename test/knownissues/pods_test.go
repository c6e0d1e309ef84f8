package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/internal/devcluster"
)

// A new pod without its predecessor's markers starts exactly as after a reboot.
func TestLockSurvivesNewPodsWithoutMarkers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	grant := c.acquireLock()

	c.rebootNodes("us-east-1", "us-east-2", "us-east-3")
	expectFailure(t, isHeldFor(grant, recoveryTimeout), "a lock on every volume survives")
}
