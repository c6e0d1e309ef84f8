package knownissues

import (
	"testing"

	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestGrantsOfTwoNamespacesHaveDifferentTokens(t *testing.T) {
	t.Parallel()
	c := startCluster(t, devcluster.Options{Regions: twoRegions})
	first, second := c.acquireLock("us-east/book").Token(), c.acquireLock("eu-central/book").Token()
	expectFailure(t, first != second, "the tokens of two live grants (%d and %d) differ", first, second)
}
