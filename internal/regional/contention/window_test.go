package contention

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

func getIdentityName() string { return "worker" }

func TestWindowFindsTheTopLocksAmongMillions(t *testing.T) {
	const lockCount, period = 2_000_000, 500
	w, source := NewWindow(0), Source{Identity: 1, Region: 1}
	var name []byte
	for index := range lockCount {
		name = strconv.AppendInt(name[:0], int64(index), 10)
		w.RecordGrant(name, source, getIdentityName)
		w.RecordHold(name, time.Millisecond)
		if index%period == 0 {
			w.RecordGrant([]byte("frequent"), source, getIdentityName)
		}
		if index == lockCount/2 {
			w.RecordHold([]byte("slow"), time.Minute)
			w.RecordWait([]byte("awaited"), time.Millisecond)
		}
	}
	w.CloseSegment(clock.Instant(time.Second))
	summary := w.Summarize(0)
	require.LessOrEqual(t, len(summary.locks), len(rankings)*retainedLockCount)
	locks := summary.ListTopLocks(protocol.RankedLockCount)
	require.Equal(t, "awaited", locks[0].Name)
	require.Equal(t, "slow", protocol.SelectTopLocks(locks, protocol.CompareByHold, 1)[0].Name)
	busiest := protocol.SelectTopLocks(locks, protocol.CompareByRate, 1)[0]
	require.Equal(t, "frequent", busiest.Name)
	require.InEpsilon(t, lockCount/period, busiest.GrantCount, 0.05)
	require.EqualValues(t, lockCount+lockCount/period, summary.sources[source].GrantCount)
}

func TestCountsMatchTheIntervalOfEveryCaller(t *testing.T) {
	const secondCount = 300
	w := NewWindow(0)
	for second := 1; second <= secondCount; second++ {
		w.RecordGrant([]byte("a"), Source{}, getIdentityName)
		now := clock.Instant(time.Duration(second) * time.Second)
		w.CloseSegment(now)
		require.LessOrEqual(t, len(w.closed), maxSegmentCount)
		for age := 1; age <= min(second, 60); age++ {
			since := now.Add(-time.Duration(age) * time.Second)
			summary := w.Summarize(since)
			require.LessOrEqual(t, summary.Start, since)
			require.EqualValues(t, summary.End.Sub(summary.Start)/time.Second, summary.locks["a"].GrantCount)
		}
	}
	require.Greater(t, w.closed[0].Start, clock.Instant(0), "old segments are dropped")
}

func TestExcessSourcesShareOneItem(t *testing.T) {
	const sourceCount = 1000
	w := NewWindow(0)
	for index := range sourceCount {
		w.RecordRejection([]byte("a"), Source{Identity: protocol.IdentityID(1 + index)}, func() string { return fmt.Sprint(index) })
	}
	w.CloseSegment(1)
	sources := w.Summarize(0).ListSources(func(protocol.RegionID) string { return "" })
	require.Len(t, sources, maxSourceCount+1)
	require.Empty(t, sources[0].Identity)
	require.EqualValues(t, sourceCount-maxSourceCount, sources[0].RejectionCount)
}
