package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// demandFixture drives a DemandTracker as a leader does.
type demandFixture struct {
	DemandTracker
	meter ApplyMeter
	now   clock.Instant
}

func newDemandFixture() *demandFixture { return &demandFixture{now: clock.Instant(time.Hour)} }

// runTicks lets identity N+1 send sparse writes that take percents[N] of the leader's time. It returns the dominant identities.
func (f *demandFixture) runTicks(duration time.Duration, sizes QueueSizes, percents ...int) []uint64 {
	batch := &peerpb.Batch{Kind: write}
	for index, percent := range percents {
		items := make([]byte, f.meter.getSize(actor.TickInterval)*percent/100)
		batch.Segments = protocol.AppendSegment(batch.Segments, protocol.Segment{Identity: protocol.IdentityID(index + 1), Connection: 1, Items: items})
	}
	for range duration / actor.TickInterval {
		f.now = f.now.Add(actor.TickInterval)
		f.AddBatch(batch, f.now)
		f.RecordQueue(sizes, &f.meter, f.now)
	}
	demand := f.GetDemand(false, f.now)
	return demand.DominantIdentities.EncodeIDs()
}

func TestIdentityIsDominantOnlyBesideALighterOneAtASaturatedLeader(t *testing.T) {
	long := QueueSizes{Pending: new(ApplyMeter).GetPipelineSize()}
	for _, example := range []struct {
		name     string
		duration time.Duration
		sizes    QueueSizes
		percents []int
		expected []uint64
	}{
		{"one flood", time.Second, long, []int{80, 1}, []uint64{1}},
		{"two floods", time.Second, long, []int{50, 1, 30}, []uint64{1, 3}},
		{"equal identities", time.Second, long, []int{20, 25, 15, 20}, nil},
		{"a burst", maxQueueDelay / 2, long, []int{80, 1}, nil},
		{"no queue", time.Second, QueueSizes{}, []int{80, 1}, nil},
		{"a queue that is due to a stall", time.Second, long, []int{20, 1}, nil},
		{"a queue of remote writes", time.Second, QueueSizes{Remote: long.Pending}, []int{80, 1}, nil},
	} {
		f := newDemandFixture()
		f.runTicks(time.Second, QueueSizes{}, example.percents...)
		require.Equal(t, example.expected, f.runTicks(example.duration, example.sizes, example.percents...), example.name)
		require.Zero(t, f.GetDemand(true, f.now).DominantIdentities, example.name)
	}
}

func TestDominanceEndsWithTheQueueOrAfterItsMaximumDuration(t *testing.T) {
	size := new(ApplyMeter).GetPipelineSize()
	for endSizes, duration := range map[QueueSizes]time.Duration{{}: overloadTimeout, {Local: size}: maxDominanceDuration / 2} {
		f := newDemandFixture()
		f.runTicks(time.Second, QueueSizes{Pending: size}, 80, 1)
		require.Equal(t, []uint64{1}, f.runTicks(maxDominanceDuration/2, QueueSizes{Local: size}, 0, 1), "its writes are bulk, and still wait")
		require.Empty(t, f.runTicks(duration, endSizes, 0, 1))
	}
}

func TestDominanceEndsAlthoughWritesWaitAtTimes(t *testing.T) {
	f, size := newDemandFixture(), new(ApplyMeter).GetPipelineSize()
	require.NotEmpty(t, f.runTicks(time.Second, QueueSizes{Pending: size}, 80, 1))
	for range 2 * overloadTimeout / (4 * actor.TickInterval) {
		f.runTicks(actor.TickInterval, QueueSizes{Local: size}, 0, 1)
		f.runTicks(3*actor.TickInterval, QueueSizes{}, 0, 1)
	}
	require.Empty(t, f.runTicks(actor.TickInterval, QueueSizes{}, 0, 1))
}

func TestWritesOfADominantIdentityAreBulk(t *testing.T) {
	f := newFixture(0, Demand{IsShared: true, DominantIdentities: NewIdentitySet([]uint64{1})})
	f.submitRun(newRun(1, 1, 60))
	f.submitRun(newRun(2, 2, 60))
	require.Equal(t, []Class{Bulk, Sparse}, []Class{f.sent[0].Class, f.sent[1].Class})
}

func TestRemoteQueueShrinksNoLocalWindow(t *testing.T) {
	f := newDemandFixture()
	size := 2 * f.meter.GetPipelineSize()
	f.runTicks(actor.TickInterval, QueueSizes{Remote: size})
	require.True(t, f.GetDemand(true, f.now).IsOverloaded)
	require.False(t, f.GetDemand(false, f.now).IsOverloaded)
	f.runTicks(actor.TickInterval, QueueSizes{Local: size})
	require.True(t, f.GetDemand(false, f.now).IsOverloaded)
}
