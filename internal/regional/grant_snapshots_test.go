package regional

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/grantarchive"
)

// captureRestart returns a function that replaces the replica's state and its side of the archive, like a restart from this moment.
func (n *stalledHistoryNode) captureRestart(t *testing.T) (restart func()) {
	decoder, replaceState := n.replica.StartRestore()
	require.NoError(t, n.replica.CaptureSnapshot()(decoder))
	return func() {
		require.NoError(t, n.replica.grants.archive.(*grantarchive.Archive).Close())
		archive := grantarchive.New(n.archivePrefix)
		t.Cleanup(func() { require.NoError(t, archive.Close()) })
		require.NoError(t, replaceState())
		n.replica.state.StartLeading(n.now)
		n.replica.grants, n.events = grantHistory{}, nil
		n.replica.SetGrantArchive(archive, n.readWallClock)
	}
}

func (n *stalledHistoryNode) requireNoGap(t *testing.T) {
	n.runTicks(4 * time.Second)
	n.sendHistoryQuery(&meridianv1.HistoryQuery{Name: formatLongName(2)})
	n.runTicks(time.Second)
	records := n.decodeLastResponse(t).Page.GetHistory()
	require.Len(t, records, 2)
	require.Equal(t, meridianv1.GapCause_GAP_CAUSE_NOT_ENABLED, records[0].GapCause)
	require.False(t, records[1].IsStartEstimated)
	require.Zero(t, n.replica.grants.warnedAt)
}

// spillingBatchCount gives records that exceed the memory for blocks that are not final.
const spillingBatchCount = 100

func TestSpillsOutlastARestart(t *testing.T) {
	t.Parallel()
	n := startStalledHistoryNode(t)
	n.acquireLocalLocks(t, spillingBatchCount)
	require.True(t, n.replica.state.HasSpilledGrants())
	n.captureRestart(t)()
	n.runTicks(2 * time.Second) // The scan of the held grants is spilled too.
	restart := n.captureRestart(t)
	n.removeSecondary()
	n.requireNoGap(t)

	restart() // The archive has the spills that this snapshot names.
	n.removeSecondary()
	n.requireNoGap(t)
}

func TestQueuedBlocksOutlastARestart(t *testing.T) {
	t.Parallel()
	for _, isFinal := range []bool{false, true} {
		n := startStalledHistoryNode(t)
		n.replica.grants.runningJob = &archiveJob{} // The disk of the archive stalls.
		if isFinal {
			n.removeSecondary()
		}
		n.acquireLocalLocks(t, spillingBatchCount)
		n.captureRestart(t)()
		n.removeSecondary()
		n.requireNoGap(t)
	}
}
