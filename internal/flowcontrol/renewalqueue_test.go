package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestRenewalRoundsKeepUpWithSlowConfirmations(t *testing.T) {
	// About 100,000 renewals per second.
	const batchSize, batchInterval = 4 << 10, time.Millisecond
	segments := make([]byte, batchSize)
	for _, roundDuration := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, 800 * time.Millisecond} {
		var queue RenewalQueue
		var now clock.Instant
		for range 10 {
			for end := now.Add(roundDuration); now < end; now = now.Add(batchInterval) {
				queue.AddBatch(&peerpb.Batch{Segments: segments}, now)
			}
			queue.TakeRound(now)
			require.Zero(t, queue.Size(), roundDuration)
		}
	}
}

func TestRenewalsOvertakeTheBacklogOfAnotherGateway(t *testing.T) {
	const backlogLength = 1000
	var queue RenewalQueue
	segments := make([]byte, 16<<10)
	for id := range uint64(backlogLength) {
		queue.AddBatch(&peerpb.Batch{Id: id, Gateway: "busy", Segments: segments}, 0)
	}
	quiet := &peerpb.Batch{Gateway: "quiet", Segments: segments}
	queue.AddBatch(quiet, 0)
	round := queue.TakeRound(0)
	require.Same(t, quiet, round[1])

	var busyIDs []uint64
	for queue.ReturnRound(round, 0); !queue.IsEmpty(); {
		for _, batch := range queue.TakeRound(0) {
			if batch != quiet {
				busyIDs = append(busyIDs, batch.Id)
			}
		}
	}
	require.Len(t, busyIDs, backlogLength)
	require.IsIncreasing(t, busyIDs)
	require.Zero(t, queue.Size())
}

func TestApplyMeterFollowsTheMachine(t *testing.T) {
	var meter ApplyMeter
	applyFor := func(duration, costPerByte time.Duration) {
		for duration > 0 {
			size := min(meter.GetEntrySize(), 128<<10)
			meter.RecordApply(size, time.Duration(size)*costPerByte)
			duration -= time.Duration(size) * costPerByte
		}
	}
	applyFor(time.Second, 10)
	require.InEpsilon(t, 500_000, meter.GetEntrySize(), 0.1)
	applyFor(time.Second, 100)
	require.InEpsilon(t, 50_000, meter.GetEntrySize(), 0.3)
	meter.RecordApply(4<<10, time.Minute)
	require.InEpsilon(t, 25_000, meter.GetEntrySize(), 0.1, "a stall counts as one slow entry")
	applyFor(10*time.Millisecond, 10)
	require.InEpsilon(t, 500_000, meter.GetEntrySize(), 0.1)
}
