package regional

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/directory"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

func TestNewHistoryCountsTheWaitForATransferFromItsImport(t *testing.T) {
	n, serving := startViewTestNode(t)
	replica, importedAt := n.replica, clock.Instant(time.Hour)
	replica.barrier = historyBarrier{since: 1, importedAt: map[moveKey]clock.Instant{{"vault", 3}: importedAt}, viewIndex: serving.Index}
	expiredAt := importedAt.Add(directory.GetLongestWait(serving, replica.environment.Config().Timing.MaxClockDrift))
	require.Zero(t, replica.getExpiredTransfersIndex(expiredAt.Add(-time.Second)))
	require.Equal(t, serving.Index, replica.getExpiredTransfersIndex(expiredAt.Add(time.Second)))
}
