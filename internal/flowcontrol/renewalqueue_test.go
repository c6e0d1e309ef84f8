package flowcontrol

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func TestRenewalRoundsKeepUpWithSlowConfirmations(t *testing.T) {
	// About 100,000 renewals per second.
	const batchSize, batchInterval = 4 << 10, time.Millisecond
	segments := make([]byte, batchSize)
	for _, roundDuration := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, 800 * time.Millisecond} {
		queue := newMeteredQueue(20)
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

// newMeteredQueue returns the queue of a leader that needs costPerByte to answer renewals.
func newMeteredQueue(costPerByte time.Duration) *RenewalQueue {
	queue := &RenewalQueue{}
	for range 16 {
		queue.RecordAnswers(Quantum, Quantum*costPerByte)
	}
	queue.TakeRound(0)
	return queue
}

func newRenewalBatch(id uint64, gateway string, identity protocol.IdentityID) *peerpb.Batch {
	return &peerpb.Batch{Id: id, Gateway: gateway, Segments: protocol.AppendSegment(nil, protocol.Segment{Identity: identity, Items: make([]byte, Quantum/2)})}
}

func TestRenewalsOvertakeTheBacklogOfAnotherGatewayOrIdentity(t *testing.T) {
	const backlogLength = 1000
	for _, quiet := range []*peerpb.Batch{newRenewalBatch(backlogLength+1, "quiet", 1), newRenewalBatch(backlogLength+1, "busy", 2)} {
		queue := newMeteredQueue(20)
		for id := range uint64(backlogLength) {
			queue.AddBatch(newRenewalBatch(id+1, "busy", 1), 0)
		}
		queue.AddBatch(quiet, 0)
		round := queue.TakeRound(0)
		require.True(t, quiet.EqualVT(round[1]))

		var busyIDs []uint64
		for queue.ReturnRound(round, 0); !queue.IsEmpty(); {
			for _, batch := range queue.TakeRound(0) {
				if batch.Id != quiet.Id {
					busyIDs = append(busyIDs, batch.Id)
				}
			}
		}
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(busyIDs))), backlogLength)
		require.Len(t, busyIDs, backlogLength)
		require.Zero(t, queue.Size())
	}
}

func TestRenewalRoundIsBoundedByItsAnswerTime(t *testing.T) {
	const costPerByte = 2 * time.Microsecond
	for name, queue := range map[string]*RenewalQueue{"slow leader": newMeteredQueue(costPerByte), "new leader": {}} {
		for id := range uint64(1000) {
			queue.AddBatch(newRenewalBatch(id+1, "gateway", 1), 0)
		}
		size := queue.Size()
		queue.TakeRound(0)
		require.InEpsilon(t, minAnswerTime, time.Duration(size-queue.Size())*costPerByte, 0.2, name)
	}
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
