package knownissues

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestSlowLoadOfOneGroupExpiresNoOtherMarker(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: oneRegion, GroupsPerNode: 2})
	node, err := c.GetNode("us-east-1")
	require.NoError(t, err)
	require.NoError(t, c.Kill(node.Name))

	// A file lease blocks the server's open of the first group's snapshot, in place of gigabytes of state.
	snapshot, err := os.Open(filepath.Join(node.DataDirectory, "regional", "snapshot"))
	require.NoError(t, err)
	defer snapshot.Close()
	if _, err := unix.FcntlInt(snapshot.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skipf("cannot take a file lease on %s: %v", snapshot.Name(), err)
	}
	time.AfterFunc(c.Config().Timing.DelegationDuration, func() { snapshot.Close() })
	require.NoError(t, c.StartNodes(c.ctx, node.Name))
	require.NoError(t, c.WaitUntilReady(c.ctx))

	output, err := os.ReadFile(node.LogPath)
	require.NoError(t, err)
	expiredCount := strings.Count(string(output), "the marker has expired")
	expectFailure(t, expiredCount == 0, "an immediate restart keeps both markers; %d expired", expiredCount)
}
