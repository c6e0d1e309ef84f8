package delegation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/directory"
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

// A log that is upgraded may have been upgraded before, and rolled back since.
func TestUpgradedLogMayReplaceItsNamespaces(t *testing.T) {
	const initialVersion = directory.MinimumHoldVersion - 2
	state := &State{Version: initialVersion, Directory: &meridianv1.Directory{Version: initialVersion}}
	for _, version := range []uint32{directory.MinimumHoldVersion - 1, directory.MinimumHoldVersion} {
		require.Nil(t, (&transition{State: state}).upgradeFormat(version, false))
		require.Equal(t, version == directory.MinimumHoldVersion, state.Directory.MayReplaceCluster)
	}
}
