package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
)

// Flow control charges an ACQUIRE only its size, so its work must not depend on the gaps between the session's IDs.
func TestStepWorkOfSingleUseAcquisitionsWithScatteredIDs(t *testing.T) {
	measureCycles := func(stride uint64) int {
		f, acquireID := newCountingFixture(t), uint64(0)
		runCycles := func() {
			for range protocol.MaxAcquireIDRanges {
				acquireID += stride
				require.Equal(t, statusOK, f.cycleSingleUse(acquireID))
			}
		}
		runCycles()
		return countVisits(runCycles)
	}
	require.Less(t, measureCycles(2), 3*measureCycles(1))
}
