package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestStoppedReplicaOfAnAdditionalGroupIsNotReady(t *testing.T) {
	const node, group = usEast + "-3", usEast + "-b"
	c := startCluster(t, devcluster.Options{Regions: oneRegion, GroupsPerNode: 2})
	store := filepath.Join(c.getNode(node).DataDirectory, group+"-regional")
	require.NoError(t, os.Rename(store, store+".moved"))
	waitUntil(t, func(t *assert.CollectT) {
		require.Contains(t, c.readEndpoint(t, node, "/metrics"), `meridian_ready{group="us-east-b",role="replica"} 0`)
	})
}
