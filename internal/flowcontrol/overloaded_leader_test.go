package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
)

func TestContendedBulkWindowFollowsAnOverloadedLeader(t *testing.T) {
	const capacity = 200 << 10
	f, latency := newFixture(0, Demand{IsShared: true, IsOverloaded: true}), time.Duration(0)
	for range 10 {
		f.submitUntilRejected(newRun(1, 1, Quantum))
		latency = time.Duration(sumUsage(f.sent)[Bulk]) * time.Second / capacity
		f.RecordAnswer(write, sumUsage(f.sent), latency)
		f.answerRuns(latency)
		f.Tick(f.now)
	}
	require.Less(t, latency, 2*maxQueueDelay)
}

func TestContendedBulkWindowHasSeveralBatches(t *testing.T) {
	f := newFixture(0, Demand{IsShared: true, BulkGatewayCount: 13})
	require.LessOrEqual(t, 4*f.GetMaxBatchCost(write, Bulk), f.getBulkWindow(write))
	require.Equal(t, MaxBatchCost, f.GetMaxBatchCost(write, Sparse))
}

func TestLogWindowCoversStallsButNoStandingQueue(t *testing.T) {
	const normalLatency, stallTime = time.Millisecond, 40 * time.Millisecond
	var window logWindow
	runEntries := func(getLatency func(index int) time.Duration) time.Duration {
		for index := range 10 * probeEntryCount {
			window.speed.RecordApply(Quantum, Quantum*50*time.Nanosecond)
			entry, latency := window.recordProposal(Quantum, min(index, 1)*Quantum), getLatency(index)
			if entry.isUnloaded || index == 0 {
				latency = normalLatency
			}
			window.recordApply(entry, latency)
		}
		return time.Duration(window.getFullSize()) * 50 * time.Nanosecond
	}
	addStalls := func(index int) time.Duration { return normalLatency + stallTime*time.Duration(index%8/7) }
	window.unloadedLatency.value = normalLatency
	require.Greater(t, runEntries(addStalls), stallTime/3)
	require.Less(t, runEntries(func(int) time.Duration { return normalLatency }), 4*normalLatency, "the stalls have ended")
	require.Less(t, runEntries(func(int) time.Duration { return stallTime }), stallTime/3, "a slow link delays every entry")
}

// A single run takes this leader several times as long as a commit.
func TestSlowLeadersApplyDoesNotRaiseTheNormalLatency(t *testing.T) {
	const commitDelay, runTime = time.Millisecond, 5 * time.Millisecond
	var window logWindow
	for range 2 * drainingEntryCount {
		window.recordApply(window.recordProposal(0, 0), commitDelay)
	}
	for range 40 * probeEntryCount {
		window.speed.RecordApply(Quantum, runTime)
		window.recordApply(window.recordProposal(Quantum, Quantum), commitDelay+runTime)
	}
	require.Less(t, window.getNormalLatency(), commitDelay*3/2)
}

func TestRetryDelayFollowsTheBacklog(t *testing.T) {
	f := newFixture(0, Demand{IsShared: true})
	runTicks := func(count int) {
		for range count {
			f.now = f.now.Add(actor.TickInterval)
			f.Tick(f.now)
		}
	}
	for tickCount, expected := range map[int]time.Duration{0: MinRetryDelay, 6: 6 * actor.TickInterval, 50: maxRetryDelay} {
		f.submitUntilRejected(newRun(1, 1, Quantum))
		runTicks(tickCount)
		for len(f.sent) > 0 {
			f.answerRuns(0)
		}
		require.Equal(t, expected, f.GetRetryDelay(write))
		runTicks(50)
		require.Equal(t, MinRetryDelay, f.GetRetryDelay(write))
	}
}

func TestEntryHasOnePartOfEachBatch(t *testing.T) {
	const batchCount = 4
	f := newQueueFixture()
	for range batchCount {
		f.addBatch(true, 1, 10, 11, 12, 13, 14)
	}
	parts, _ := f.proposeEntry()
	require.Len(t, parts, batchCount)
}

// Long sparse entries are never light, so no probe beside them gets its sample.
func TestProbeEndsBesideHeavySparseWrites(t *testing.T) {
	const entryCount, timePerByte = 10 * probeEntryCount, 30 * time.Nanosecond
	var window logWindow
	probingCount := 0
	for range entryCount {
		window.speed.RecordApply(Quantum, Quantum*timePerByte)
		window.recordApply(window.recordProposal(window.speed.GetEntrySize(), 0), time.Millisecond)
		if window.isProbing() {
			probingCount++
		}
	}
	require.Less(t, probingCount, entryCount/8)
}

func TestRemoteCreditStaysLowWhileItsQueueIsBrieflyEmpty(t *testing.T) {
	f := newQueueFixture()
	isRemoteBatchQueued := func() bool {
		f.isRemote = false
		f.addBatch(false, 100, 11)
		f.isRemote = true
		f.addBatch(false, 50, 10)
		defer f.countAppliedRequests(t, 10)
		return f.Size() > 0
	}
	f.isRemote, f.isLogBehind = true, true
	f.addBatch(false, 1, 10)
	f.now, f.isLogBehind = f.now.Add(maxCommitDelay), false
	f.countAppliedRequests(t, 1)
	require.True(t, isRemoteBatchQueued())
	f.now = f.now.Add(overloadTimeout)
	require.False(t, isRemoteBatchQueued())
}
