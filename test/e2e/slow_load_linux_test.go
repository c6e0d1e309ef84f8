package e2e

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestSlowLoadOfOneGroupExpiresNoOtherMarker(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion, GroupsPerNode: 2})
	node := c.getNode("us-east-1")
	require.NoError(t, c.Kill(node.Name))

	// A file lease blocks the server's open of the first group's snapshot, in place of gigabytes of state.
	snapshot, err := os.Open(filepath.Join(node.DataDirectory, "regional", "snapshot"))
	require.NoError(t, err)
	defer snapshot.Close()
	_, err = unix.FcntlInt(snapshot.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	require.NoError(t, err)
	time.AfterFunc(c.Config().Timing.DelegationDuration, func() { snapshot.Close() })
	require.NoError(t, c.StartNodes(c.ctx, node.Name))
	require.NoError(t, c.WaitUntilReady(c.ctx))

	output, err := os.ReadFile(node.LogPath)
	require.NoError(t, err)
	require.NotContains(t, string(output), "the marker has expired")
}
