package regional

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/consensus/replication"
	"github.com/cinderholt/meridian/internal/platform/vfs"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestRebuiltGroupKeepsThePreviousFormatInAManualUpgrade(t *testing.T) {
	g := newUpgradingGroup(t, config.Node{Name: "a", Group: "east", DataDirectory: "/data"})
	node, fs := g.addNode("a"), vfs.NewMemory()
	require.NoError(t, Initialize(fs, &g.config, node.Node()))
	replica, err := Open(node, "east", fs, replication.Tuning{})
	require.NoError(t, err)
	replica.RequireManualUpgrade()
	version := replica.state.Version()
	failure := knownissuetest.Check(replica.defersUpgrade(), "the group defers no upgrade (its new store has the latest format: %t)", version == lockstate.LatestVersion)
	knownissuetest.ExpectFailure(t, failure, "latest format: true")
}
