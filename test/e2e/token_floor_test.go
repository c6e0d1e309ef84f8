package e2e

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestInitExceedsTheTokenFloor(t *testing.T) {
	c := startClusterFirst(t, devcluster.Options{Regions: oneRegion, SeparateGateways: 2, Timing: lowDriftTiming})
	tokenFloor := time.Now().Add(24 * time.Hour).UnixNano()
	c.initializeAgain(restartedNodes, "--token-floor", strconv.FormatInt(tokenFloor, 10))
	require.Greater(t, c.acquireLock(otherGateway, "us-east/lock").Token(), tokenFloor)
	cli := c.newCLI(otherGateway)
	cli.waitForWarning("tokens_ahead_of_clock")
	cli.runCommand("namespace", "create", "later")
	require.Greater(t, cli.acquireAndRelease("later/lock"), tokenFloor)
}
