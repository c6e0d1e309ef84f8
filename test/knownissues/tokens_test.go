package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestGrantsOfTwoNamespacesHaveDifferentTokens(t *testing.T) {
	t.Parallel()
	expectFailure(t, passesEveryAttempt(func() bool {
		c := startCluster(t, devcluster.Options{Regions: oneRegion})
		// Unlike a configured namespace, a new one has had no takeover, which would have raised its tokens.
		c.runCommand("namespace", "create", "orders")
		c.runCommand("namespace", "create", "trades")
		return c.acquireLock("orders/book").Token() != c.acquireLock("trades/book").Token()
	}), "the tokens of two live grants differ")
}
