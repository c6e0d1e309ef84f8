package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/devcluster"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

// splitDuringMove moves namespace sa-east toward us-east, and puts its source on the
// small side of a split once its table isInPhase. A slow link to the destination and
// the global leader lengthens each phase.
func (c *testCluster) splitDuringMove(isInPhase func(*meridianv1.NamespaceStatus) bool) (move *process) {
	c.t.Helper()
	require.NoError(c.t, c.Slow(saEast, usEast, wanproxy.Conditions{Delay: 500 * time.Millisecond}))
	leader := c.findLeader(saEast)
	move = c.newCLI(usEast).startCommand("namespace", "move", saEast, "--to", usEast)
	waitUntil(c.t, func(t *assert.CollectT) {
		status, err := c.GetNodeStatus(c.ctx, leader, meridianv1.Role_ROLE_REPLICA)
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(status.Namespaces, isInPhase))
	})
	require.NoError(c.t, c.Partition(saEast, euCentral))
	return move
}

func TestSplitDuringMove(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: threeRegions})
	load := c.startLoad(saEast, saEast)
	c.changeMember("transfer-leadership", c.getNode("us-east-voter").NodeSpec)

	c.splitDuringMove(func(table *meridianv1.NamespaceStatus) bool { return !table.Serving }).requireExit(exitConflict)
	load.requireNoLockLost()
	c.Heal()

	c.splitDuringMove(func(table *meridianv1.NamespaceStatus) bool { return table.SurrenderedMs > 0 })
	c.newCLI(saEast).waitForWarning("move_undecided")
	c.Heal()
	load.waitForProgress()
}

func TestDrainAndFailbackOfManyNamespaces(t *testing.T) {
	const namespaceCount = 1000
	c := startCluster(t, devcluster.Options{Regions: threeRegions, Timing: shortTiming})
	cli, connection := c.newCLI(usEast), c.newClient(usEast)
	var creations errgroup.Group
	creations.SetLimit(48)
	for index := range namespaceCount {
		creations.Go(func() error {
			creation := &meridianv1.CreateNamespace{Name: fmt.Sprint("drained-", index), Region: saEast}
			_, err := connection.Admin(c.ctx, &meridianv1.AdminRequest{Action: &meridianv1.AdminRequest_CreateNamespace{CreateNamespace: creation}})
			return err
		})
	}
	require.NoError(t, creations.Wait())
	load, firstIndex, start := c.startLoad("drained-7", saEast), cli.getStatus().DirectoryIndex, time.Now()

	cli.runCommand("region", "drain", saEast)
	t.Log("drained after", time.Since(start))
	cli.runCommand("region", "undrain", saEast)
	c.waitForDirectory(func(t *assert.CollectT, current *meridianv1.Directory) {
		for _, namespace := range current.Namespaces {
			require.Equal(t, namespace.HomeGroup, namespace.Group)
		}
	})
	t.Log("moved back after", time.Since(start))
	require.Less(t, cli.getStatus().DirectoryIndex-firstIndex, uint64(namespaceCount/2), "moves must share global log entries")
	load.requireNoLockLost()
}
