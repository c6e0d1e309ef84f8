package regional

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/regional/lockstate"
)

// advancingEnvironment adds a millisecond to its clock at each read.
type advancingEnvironment struct {
	actor.Environment
	offset time.Duration
}

func (e *advancingEnvironment) Now() clock.Instant {
	e.offset += time.Millisecond
	return e.Environment.Now().Add(e.offset)
}

func TestPassHandlesCopyRepliesForABoundedTime(t *testing.T) {
	const replyCount = 20
	n, serving := startViewTestNode(t)
	n.pushDirectory(serving)
	require.True(t, n.replica.mayCopy())
	n.replica.environment = &advancingEnvironment{Environment: n.replica.environment}
	for range replyCount {
		n.replica.receiveCopyReply(&peerpb.Envelope{From: "b"}, &peerpb.CopyReply{Namespace: "books"})
	}
	copies := &n.replica.leadership.copies
	for expectedCount := replyCount; expectedCount > 0; expectedCount -= int(maxCopyReplySlice / time.Millisecond) {
		require.Len(t, copies.replies, expectedCount)
		n.replica.Flush()
	}
	require.Empty(t, copies.replies)
}

func TestReclaimBudgetFollowsTheTimePerRecord(t *testing.T) {
	var meter reclaimMeter
	for _, test := range []struct {
		recordTime     time.Duration
		expectedBudget uint32
	}{{5 * time.Microsecond, 1000}, {time.Millisecond, minReclaimBudget}, {0, maxReclaimBudget}} {
		for range 3 {
			meter.recordEntry(uint64(meter.getMaxBudget()), time.Duration(meter.getMaxBudget())*test.recordTime)
		}
		require.Equal(t, test.expectedBudget, meter.getMaxBudget(), "%s per record", test.recordTime)
	}
	meter.recordEntry(maxReclaimBudget, time.Second)
	require.EqualValues(t, maxReclaimBudget/2, meter.getMaxBudget(), "one preemption")
}

func TestSlowSearchForTimeoutsLowersItsBudget(t *testing.T) {
	require.Zero(t, getNextBudgetShift(0, maxTimeoutScanDuration))
	require.Equal(t, 2, getNextBudgetShift(0, 4*maxTimeoutScanDuration))
	require.Equal(t, 2, getNextBudgetShift(2, maxTimeoutScanDuration/2))
	require.Equal(t, 1, getNextBudgetShift(2, 0))
	require.Equal(t, lockstate.MaxBudgetShift, getNextBudgetShift(2, time.Second))
}

func TestShortBacklogIsReclaimedInSmallEntries(t *testing.T) {
	var pacer reclaimPacer
	const commitLatency = 2 * time.Millisecond
	for elapsed := time.Duration(0); elapsed < initialReclaimPeriod; elapsed += commitLatency {
		require.EqualValues(t, minReclaimBudget, pacer.takeBudget(clock.Instant(time.Hour+elapsed), true))
	}
	require.EqualValues(t, commitLatency/urgentReclaimInterval, pacer.takeBudget(clock.Instant(time.Hour+initialReclaimPeriod), true))
}
