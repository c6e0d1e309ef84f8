package delegation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A namespace that only lost entries have created gets the epoch 1 again, although it may have had minimum holds.
func TestRollbackOfAFirstClusterMayReplaceItsNamespaces(t *testing.T) {
	f := newStartingFixture(t, "a").initializeAgain(nil, "a")
	for _, isUnproven := range []bool{false, true} {
		f.startTerm(isUnproven)
		for f.state.IsFrozen() {
			f.reportRecovery(nil, "a")
		}
		f.runFor(recoveryWait + time.Second)
		require.False(t, f.state.Restoring)
		require.Equal(t, isUnproven, f.state.Directory.MayReplaceCluster)
	}
}
