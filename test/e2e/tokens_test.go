package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestGrantsOfTwoNamespacesHaveDifferentTokens(t *testing.T) {
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	// Unlike a configured namespace, a new one has had no takeover, which would have raised its tokens.
	for _, namespace := range []string{"orders", "trades"} {
		c.newCLI(usEast).runCommand("namespace", "create", namespace)
	}
	require.NotEqual(t, c.acquireLock(usEast, "orders/book").Token(), c.acquireLock(usEast, "trades/book").Token())
}
