package transport

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/pki"
)

func TestHistoryQueryPassesOnlyForANewOrStoppedPeer(t *testing.T) {
	nodes := newCluster(t, "a1", "a2")
	var hasEarlierCluster atomic.Bool
	nodes[0].options.HasEarlierCluster = hasEarlierCluster.Load
	startNodes(t, nodes[0])
	cfg := nodes[1].options.Config
	checkPeer := func() error {
		return CheckNoEarlierCluster(t.Context(), cfg, "a2", cfg.FindNode("a1"), func() (*pki.Credentials, error) {
			return nodes[1].options.Credentials, nil
		})
	}
	require.NoError(t, checkPeer())
	hasEarlierCluster.Store(true)
	require.ErrorIs(t, checkPeer(), errEarlierCluster)
	cfg.Generation++
	require.ErrorContains(t, checkPeer(), "generation")
	nodes[0].stopTransport()
	require.NoError(t, checkPeer())
}
