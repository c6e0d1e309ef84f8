package knownissues

import (
	"sync/atomic"
	"testing"

	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/platform/vfs"
)

// A new pod without its predecessor's markers starts exactly as after a reboot.
func TestLockSurvivesNewPodsWithoutMarkers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	grant := c.acquireLock()

	c.rebootNodes("us-east-1", "us-east-2", "us-east-3")
	expectFailure(t, isHeldFor(grant, recoveryTimeout), "a lock on every volume survives")
}

func TestGroupServesAfterItsPodsMoveToOtherMachines(t *testing.T) {
	t.Parallel()
	var hasMoved atomic.Bool
	c := startCluster(t, devcluster.Options{Regions: oneRegion, ConfigureProcess: func(node devcluster.NodeSpec) (options devcluster.ProcessOptions) {
		if hasMoved.Load() {
			options.Environment = []string{vfs.MachineIDVariable + "=new-machine-of-" + node.Name}
		}
		return options
	}})
	c.acquireLock()

	hasMoved.Store(true)
	c.rebootNodes("us-east-1", "us-east-2")
	expectFailure(t, c.isGrantedWithin("us-east/other", recoveryTimeout+leaseTimeout), "the group serves without an attestation")
}
