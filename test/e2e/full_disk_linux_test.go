package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestFullDiskStopsLeaderAndLosesNoLock(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions})
	load := c.startLoad(usEast, usEast, euCentral)
	for _, group := range []string{usEast, config.GlobalGroup} {
		leader := c.getNode(c.findLeader(group))
		// With a file size limit of 0, every write to a file fails.
		require.NoError(t, unix.Prlimit(leader.PID, unix.RLIMIT_FSIZE, &unix.Rlimit{}, nil))
		// This makes the global leader write. The outcome is unknown if it stops.
		c.newCLI(usEast).startCommand("namespace", "create", "during-"+group)
		waitUntil(t, func(t *assert.CollectT) { require.Equal(t, devcluster.StateExited, c.getNode(leader.Name).State) })
		require.NotEqual(t, leader.Name, c.findLeader(group))
		load.requireNoLockLost()

		c.recoverNodes(leader.Name)
		c.requireWritableTiers("after-" + group)
		load.requireNoLockLost()
	}
}
