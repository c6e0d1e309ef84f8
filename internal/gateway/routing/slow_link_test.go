package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

func newRemoteAcquires(count int) []*meridianv1.Request {
	return slices.Repeat([]*meridianv1.Request{newAcquire("west")}, count)
}

func newRemoteRelease() *meridianv1.Request {
	release := newAcquire("west")
	release.Operation, release.Token = meridianv1.Operation_OPERATION_RELEASE, 1
	return release
}

// takeRequestIDs removes the sent batches, and returns the IDs of their requests.
func (f *fixture) takeRequestIDs() []uint64 { return listIDs(f.decodeBatches(f.takeBatches())) }

func TestDelayedBatchIsSentOnceAndFinallyRejected(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	client.send(newAcquire("west"))
	f.advanceClock(flowcontrol.RequestTimeout - actor.TickInterval)
	require.Equal(t, []uint64{1}, f.takeRequestIDs())
	require.Empty(t, client.takeResponses())
	f.advanceClock(actor.TickInterval)
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "west")

	f.advanceClock(flowcontrol.RequestTimeout)
	require.Empty(t, f.takeBatches(), "an unanswered probe needs no further probe")
	require.Empty(t, f.router.batches)
}

func TestLostBatchIsRetransmittedOncePerLaterAnswer(t *testing.T) {
	f := newFixture(t)
	f.connect().send(newAcquire("west"))
	f.takeBatches()
	f.advanceClock(probeInterval)
	f.answerBatches(f.takeBatches(), nil)
	f.advanceClock(flowcontrol.MinRetransmissionTimeout - probeInterval - actor.TickInterval)
	probes := f.takeBatches()
	require.Empty(t, f.decodeBatches(probes))
	f.advanceClock(actor.TickInterval)
	require.Equal(t, []uint64{1}, f.takeRequestIDs())

	f.answerBatches(probes, nil) // These precede the second copy.
	f.advanceClock(flowcontrol.MinRetransmissionTimeout)
	probes = f.takeBatches()
	require.Empty(t, f.decodeBatches(probes))
	f.answerBatches(probes[len(probes)-1:], nil)
	f.advanceClock(actor.TickInterval)
	require.Equal(t, []uint64{1}, f.takeRequestIDs())
}

func TestOvertakenBatchOnASlowLinkGetsTwiceThePeakLatency(t *testing.T) {
	const latency = 4 * time.Second
	f := newFixture(t)
	client := f.connect()
	client.send(newAcquire("west"))
	f.advanceClock(latency)
	f.answerBatches(f.takeBatches(), nil)

	client.send(newAcquire("west"))
	f.now = f.now.Add(flowcontrol.RemoteBatchInterval) // The next request gets its own batch.
	client.send(newAcquire("west"))
	f.answerBatches(f.takeBatches()[1:], nil)
	f.advanceClock(latency)
	require.Empty(t, f.takeRequestIDs())
	f.advanceClock(latency)
	require.Equal(t, []uint64{2}, f.takeRequestIDs())
}

func TestWindowFollowsTheDeliveryRate(t *testing.T) {
	const (
		offeredPerTick, capacityPerTick = 100, 25
		tickCount, warmupTickCount      = 1500, 750
	)
	f := newFixture(t)
	client := f.connect()
	var link []*peerpb.Envelope
	sendTimes, credit := map[*peerpb.Envelope]clock.Instant{}, 0
	for tick := range tickCount {
		client.takeResponses()
		client.send(newRemoteAcquires(offeredPerTick)...)
		for _, batch := range f.takeBatches() {
			link, sendTimes[batch] = append(link, batch), f.now
		}
		f.advanceClock(actor.TickInterval)
		for credit += capacityPerTick; credit > 0; link = link[1:] {
			require.NotEmpty(t, link, "the link must stay busy")
			if tick >= warmupTickCount {
				require.Less(t, f.now.Sub(sendTimes[link[0]]), 4*time.Second)
			}
			credit -= len(f.decodeBatches(link[:1]))
			f.answerBatches(link[:1], nil)
		}
	}
	require.Zero(t, f.router.counters.unavailableCount)

	client.send(newRemoteAcquires(10_000)...)
	client.takeResponses()
	client.send(newAcquire("west"), newRemoteRelease(), newRenewal("west"), newAcquire("east"))
	client.requireResponse(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, `region "us-west", whose link is slow`)

	f.answerBatches(append(link, f.takeBatches()...), nil)
	f.advanceClock(actor.TickInterval)
	client.takeResponses()
	client.send(newRemoteAcquires(100_000)...)
	require.Empty(t, client.takeResponses(), "a recovered link has the full window")
}

func TestUnresponsiveLeaderStillGetsRenewals(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	delete(f.leaders, "west-1")
	client.send(newRenewal("west"))
	f.advanceClock(f.config.Timing.UnreachableTimeout)
	client.send(newRenewal("west"), newAcquire("west"))
	require.EqualValues(t, 3, client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "unreachable").Id)
	f.advanceClock(actor.TickInterval)

	f.declareLeader("west-1", 1, int64(f.now))
	f.answerBatches(f.takeBatches(), nil)
	require.Equal(t, []uint64{1, 2}, listIDs(client.takeResponses()), "each renewal is sent once")

	f.advanceClock(flowcontrol.RequestTimeout / 2)
	require.Equal(t, meridianv1.Event_EVENT_AVAILABLE, client.requireResponse(meridianv1.Status_STATUS_OK, "").Event)
	client.send(newRenewal("west"))
	f.advanceClock(flowcontrol.RequestTimeout / 2)
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "unreachable")
	client.send(newRenewal("west"))
	client.requireResponse(meridianv1.Status_STATUS_UNAVAILABLE, "unreachable")
}

func TestNewLeaderGetsTheRenewalsOfAnUnresponsiveOne(t *testing.T) {
	f := newFixture(t)
	delete(f.leaders, "west-1")
	f.connect().send(newRenewal("west"))
	f.advanceClock(f.config.Timing.UnreachableTimeout)
	f.takeBatches()
	f.declareLeader("west-2", 2, 0)
	require.Equal(t, []uint64{1}, f.takeRequestIDs())
}

func TestRenewalsOnASlowLinkArePaced(t *testing.T) {
	const renewalCount = 50
	f := newFixture(t)
	client := f.connect()
	delete(f.leaders, "west-1")
	f.declareLeader("west-1", 1, int64(f.now.Add(-2*time.Second)))
	for range renewalCount {
		client.send(newRenewal("west"))
		f.advanceClock(actor.TickInterval)
	}
	f.advanceClock(flowcontrol.MaxControlInterval)

	batches := f.takeBatches()
	require.Len(t, batches, 5)
	require.Len(t, f.decodeBatches(batches), renewalCount)
}

func TestOneLostBatchDoesNotShrinkTheWindowOfAFastLink(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	client.send(newAcquire("west"))
	f.takeBatches()
	client.send(newAcquire("west"))
	f.answerBatches(f.takeBatches(), nil)
	f.advanceClock(time.Second + actor.TickInterval)
	client.takeResponses()
	client.send(newRemoteAcquires(10_000)...)
	require.Zero(t, len(client.takeResponses()))
}

func TestRenewalAfterALostOneIsNotDelayed(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	f.declareLeader("west-1", 1, int64(f.now.Add(-250*time.Millisecond)))
	client.send(newRenewal("west"))
	f.advanceClock(protocol.MinSessionTTL / 5)
	f.takeBatches()
	client.send(newRenewal("west"))
	f.advanceClock(actor.TickInterval)
	f.answerBatches(f.takeBatches(), nil)
	require.EqualValues(t, 2, client.requireResponse(meridianv1.Status_STATUS_OK, "").Id)
}
