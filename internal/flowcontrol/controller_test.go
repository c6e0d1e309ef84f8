package flowcontrol

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const write = peerpb.BatchKind_BATCH_KIND_WRITE

// fixture drives a controller as a router does.
type fixture struct {
	*Controller
	kind   peerpb.BatchKind
	now    clock.Instant
	meters map[protocol.ConnectionID]*Meter
	// sent holds the unanswered runs.
	sent []Run
}

func newFixture(roundTrip time.Duration, demand Demand) *fixture {
	f := &fixture{Controller: NewController(roundTrip > 0), kind: write, now: clock.Instant(time.Hour), meters: map[protocol.ConnectionID]*Meter{}}
	f.AddRoundTrip(roundTrip)
	f.SetDemand(demand)
	f.Tick(f.now)
	return f
}

func newRun(identity protocol.IdentityID, connection protocol.ConnectionID, cost int) Run {
	return Run{Segment: protocol.Segment{Identity: identity, Connection: connection, Items: make([]byte, min(cost, Quantum))}, Cost: cost}
}

func (f *fixture) submitRun(run Run) (isAccepted bool) {
	if f.meters[run.Connection] == nil {
		f.meters[run.Connection] = &Meter{}
	}
	if f.Admit(f.kind, &run, f.meters[run.Connection]) {
		f.sent = append(f.sent, run)
		return true
	}
	defer f.drainBacklog()
	return f.Enqueue(f.kind, run, false)
}

func (f *fixture) submitUntilRejected(run Run) {
	for isAccepted := true; isAccepted; {
		isAccepted = f.submitRun(run)
	}
}

func (f *fixture) drainBacklog() {
	for run, isDue := f.Dequeue(f.kind, f.now); isDue; run, isDue = f.Dequeue(f.kind, f.now) {
		f.sent = append(f.sent, run)
	}
}

// answerRuns answers and returns all unanswered runs after latency.
func (f *fixture) answerRuns(latency time.Duration) []Run {
	answered := f.sent
	f.sent, f.now = nil, f.now.Add(latency)
	f.ReleaseUsage(f.kind, sumUsage(answered))
	f.drainBacklog()
	return answered
}

func sumUsage(runs []Run) (usage Usage) {
	for _, run := range runs {
		usage[run.Class] += run.Cost
	}
	return usage
}

func TestFloodWaitsAtTheGatewayWhileOthersPass(t *testing.T) {
	for kind, bulkWindow := range map[peerpb.BatchKind]int{read: throttledQueueCost, write: contendedQueueCost} {
		f := newFixture(0, Demand{IsShared: true})
		f.kind = kind
		f.submitUntilRejected(newRun(1, 1, Quantum))
		require.LessOrEqual(t, sumUsage(f.sent)[Bulk], bulkWindow+Quantum)
		require.LessOrEqual(t, sumUsage(f.sent)[Sparse], identityAllowance+2*Quantum)

		f.sent = nil
		f.submitRun(newRun(2, 2, 60))
		f.submitRun(newRun(1, 3, 60))
		require.Len(t, f.sent, 2, "neither another identity nor another connection waits")
		require.True(t, f.Enqueue(kind, Run{Segment: newRun(1, 1, 60).Segment, Class: Bulk}, true), "the flooding connection can release")
	}
}

func TestCostIsSharedAmongIdentitiesAndThenConnections(t *testing.T) {
	f := newFixture(0, Demand{IsShared: true})
	f.kind = read
	for range 300 {
		for connection := range protocol.ConnectionID(3) {
			require.True(t, f.submitRun(newRun(1, connection, Quantum)))
		}
		require.True(t, f.submitRun(newRun(2, 3, pageCost)))
	}
	costs, total := map[protocol.ConnectionID]int{}, 0
	for total < 5<<20 {
		for _, run := range f.answerRuns(time.Millisecond) {
			costs[run.Connection] += run.Cost
			total += run.Cost
		}
	}
	for connection, expected := range []int{total / 6, total / 6, total / 6, total / 2} {
		require.InEpsilon(t, expected, costs[protocol.ConnectionID(connection)], 0.05)
	}
}

func TestIdentityWithManySparseConnectionsCannotStarveAnother(t *testing.T) {
	f := newFixture(0, Demand{IsShared: true})
	for connection := range protocol.ConnectionID(5000) {
		f.submitRun(newRun(1, connection, 1000))
	}
	require.True(t, f.submitRun(newRun(2, 5000, 60)))
	f.answerRuns(time.Millisecond)
	require.Contains(t, f.sent[:Quantum/1000+1], Run{Segment: newRun(2, 5000, 60).Segment, Cost: 60, ArrivedAt: f.tickedAt, IsInteractive: true})
}

func TestGatewaysDivideTheBulkWindow(t *testing.T) {
	const gatewayCount = 6
	f := newFixture(250*time.Millisecond, Demand{BulkGatewayCount: gatewayCount})
	f.submitUntilRejected(newRun(1, 1, Quantum))
	require.InDelta(t, maxGroupWindow/gatewayCount, sumUsage(f.sent)[Bulk], Quantum)
}

func TestRemoteReadFloodOfASharedGroupIsPaced(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	f := newFixture(roundTrip, Demand{IsShared: true})
	f.kind, f.kinds[read].sharedLinkCost = read, maxBulkWindow
	for elapsed := time.Duration(0); elapsed < 2*roundTrip; elapsed += time.Millisecond {
		f.submitUntilRejected(newRun(1, 1, Quantum))
		require.InDelta(t, throttledQueueCost+minThrottledRate*min(elapsed, roundTrip).Seconds(), sumUsage(f.sent)[Bulk], 2*Quantum)
		f.now = f.now.Add(time.Millisecond)
	}
}

func TestRemoteFloodOfASharedGroupUsesTheLinkWithoutDoublingItsLatency(t *testing.T) {
	const roundTrip, duration = 100 * time.Millisecond, 10 * time.Second
	for _, linkRate := range []int{1 << 20, 8 << 20} {
		f := newFixture(roundTrip, Demand{IsShared: true})
		var sendTimes, answerTimes []clock.Instant
		linkFreeAt, deliveredCost := f.now, 0
		for range duration / time.Millisecond {
			f.submitUntilRejected(newRun(1, 1, Quantum))
			for len(sendTimes) < len(f.sent) {
				linkFreeAt = max(linkFreeAt, f.now).Add(time.Second * Quantum / time.Duration(linkRate))
				sendTimes, answerTimes = append(sendTimes, f.now), append(answerTimes, linkFreeAt.Add(roundTrip))
			}
			require.Less(t, linkFreeAt.Sub(f.now), roundTrip, "link rate %d", linkRate)
			for f.now = f.now.Add(time.Millisecond); len(f.sent) > 0 && answerTimes[0] <= f.now; deliveredCost += Quantum {
				f.RecordAnswer(write, sumUsage(f.sent[:1]), f.now.Sub(sendTimes[0]))
				f.ReleaseUsage(write, sumUsage(f.sent[:1]))
				f.sent, sendTimes, answerTimes = f.sent[1:], sendTimes[1:], answerTimes[1:]
			}
		}
		require.Greater(t, float64(deliveredCost), 0.7*float64(linkRate)*duration.Seconds(), "link rate %d", linkRate)
	}
}

// Each run's RequestCount is its position on its connection.
func TestEveryAcceptedRunLeavesOnceAndInOrder(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		f := newFixture(time.Duration(seed%3)*700*time.Millisecond, Demand{IsShared: seed%2 == 0})
		var acceptedCounts, removedCounts [400]int
		checkRuns := func(runs []Run) {
			for _, run := range runs {
				require.Equal(t, removedCounts[run.Connection], run.RequestCount, "seed %d", seed)
				removedCounts[run.Connection]++
			}
		}
		for range 10 {
			for range random.IntN(2000) {
				connection := protocol.ConnectionID(random.IntN(len(acceptedCounts)))
				run := newRun(protocol.IdentityID(connection%3), connection, 1+random.IntN(Quantum))
				if run.RequestCount = acceptedCounts[connection]; f.submitRun(run) {
					acceptedCounts[connection]++
				}
			}
			latency := time.Duration(random.Int64N(int64(maxBacklogDelay)))
			checkRuns(f.sent)
			checkRuns(f.RemoveExpiredRuns(write, f.now.Add(latency)))
			f.answerRuns(latency)
			f.Tick(f.now)
		}
		checkRuns(f.sent)
		checkRuns(f.RemoveExpiredRuns(write, f.now.Add(maxBacklogDelay)))
		f.answerRuns(actor.TickInterval)
		require.Equal(t, acceptedCounts, removedCounts, "seed %d", seed)
		require.False(t, f.HasUnansweredRequests(write) || f.HasBacklog(write), "seed %d", seed)
	}
}

func TestDemandFollowsIdentitiesAndBulkGateways(t *testing.T) {
	var tracker DemandTracker
	now := clock.Instant(time.Hour)
	addBatch := func(gateway string, identity protocol.IdentityID, hasBulk bool) Demand {
		tracker.AddBatch(&peerpb.Batch{Gateway: gateway, HasBulk: hasBulk, Segments: protocol.AppendSegment(nil, protocol.Segment{Identity: identity, Connection: 1})}, now)
		return tracker.GetDemand(false, now)
	}
	require.Equal(t, Demand{IsUncontended: true, BulkGatewayCount: 1}, addBatch("a", 1, true))
	require.Equal(t, Demand{IsUncontended: true, BulkGatewayCount: 2}, addBatch("b", 0, true))
	require.Equal(t, Demand{IsShared: true, BulkGatewayCount: 2}, addBatch("c", 2, false))
	now = now.Add(bulkTimeout)
	require.Equal(t, Demand{IsShared: true, BulkGatewayCount: 1}, addBatch("a", 1, true))
	now = now.Add(identityTimeout - bulkTimeout)
	require.Equal(t, Demand{}, addBatch("a", 1, false))
}

// The gateway sends renewals once per tick, and the leader answers them once per tick.
func TestFloodsAtOtherGatewaysLeaveRoomForManyRenewals(t *testing.T) {
	const (
		renew                        = peerpb.BatchKind_BATCH_KIND_RENEW
		namespaceCount, sessionCount = 1000, 20
		costPerSession               = 20
	)
	for _, roundTrip := range []time.Duration{0, 2 * actor.TickInterval} {
		f := newFixture(roundTrip, Demand{IsShared: true, BulkGatewayCount: 15})
		var meter Meter
		for range namespaceCount {
			if run := newRun(1, 1, sessionCount*costPerSession); !f.Admit(renew, &run, &meter) {
				require.True(t, f.Enqueue(renew, run, false))
			}
		}
		unanswered := make([]Usage, 1+roundTrip/actor.TickInterval)
		for range time.Second / actor.TickInterval {
			var usage Usage
			for run, isDue := f.Dequeue(renew, f.now); isDue; run, isDue = f.Dequeue(renew, f.now) {
				usage[run.Class] += run.Cost
			}
			f.ReleaseUsage(renew, unanswered[0])
			unanswered, f.now = append(unanswered[1:], usage), f.now.Add(actor.TickInterval)
			f.Tick(f.now)
		}
		require.Zero(t, f.GetBacklogSize(renew, &protocol.Segment{Identity: 1, Connection: 1}), "round trip %s", roundTrip)
	}
}

func TestContendedWriteWindowCoversSlowCommits(t *testing.T) {
	for _, commitDelay := range []time.Duration{time.Millisecond, 5 * time.Millisecond, maxCommitDelay} {
		f := newFixture(0, Demand{IsShared: true})
		for range 2 * baseLatencySampleCount {
			f.submitUntilRejected(newRun(1, 1, Quantum))
			f.RecordAnswer(write, sumUsage(f.sent), commitDelay)
			f.answerRuns(commitDelay)
		}
		require.InDelta(t, contendedQueueCost+fullRate*commitDelay.Seconds(), sumUsage(f.sent)[Bulk], Quantum, "commit delay %s", commitDelay)
	}
}

func TestConnectionWithWritesInTheLeadersQueueStaysBulk(t *testing.T) {
	const bulkLatency = 5 * actor.TickInterval
	f := newFixture(0, Demand{IsShared: true})
	classifyAfter := func(delay time.Duration, cost int) Class {
		f.RecordAnswer(write, sumUsage(f.answerRuns(delay)), bulkLatency)
		f.Tick(f.now)
		f.submitRun(newRun(1, 1, cost))
		return f.sent[0].Class
	}
	require.Equal(t, Bulk, classifyAfter(0, 2*identityAllowance))
	require.Equal(t, Bulk, classifyAfter(actor.TickInterval, 60))
	require.Equal(t, Sparse, classifyAfter(bulkLatency, 60))
}

func TestSparseWindowFollowsAnOverloadedLeader(t *testing.T) {
	const roundTrip, capacity = 100 * time.Millisecond, 200 << 10
	f := newFixture(roundTrip, Demand{})
	// runRounds returns the last latency of a leader that answers capacity bytes per second.
	runRounds := func(count int) (latency time.Duration) {
		for range count {
			for connection := protocol.ConnectionID(1); !f.HasBacklog(write); connection++ {
				f.submitRun(newRun(1, connection, 1000))
			}
			latency = roundTrip + time.Duration(sumUsage(f.sent)[Sparse])*time.Second/capacity
			f.RecordAnswer(write, sumUsage(f.sent), latency)
			f.answerRuns(latency)
			f.Tick(f.now)
		}
		return latency
	}
	require.Greater(t, runRounds(5), 2*time.Second, "the link may be the cause")
	f.SetDemand(Demand{IsOverloaded: true})
	runRounds(4)
	for range 10 {
		require.InDelta(t, roundTrip+maxQueueDelay, runRounds(1), float64(maxQueueDelay/2+time.Millisecond))
	}
	f.SetDemand(Demand{})
	require.Greater(t, runRounds(15), 2*time.Second)
}

func TestSteadyConnectionBecomesSparseAgainAfterABurst(t *testing.T) {
	const bulkLatency = 5 * actor.TickInterval
	f := newFixture(0, Demand{IsShared: true})
	f.submitRun(newRun(1, 1, 2*identityAllowance))
	for elapsed := actor.TickInterval; elapsed <= 2*bulkLatency; elapsed += actor.TickInterval {
		f.RecordAnswer(write, sumUsage(f.answerRuns(actor.TickInterval)), bulkLatency)
		f.Tick(f.now)
		f.submitRun(newRun(1, 1, 60))
		require.Equal(t, elapsed < bulkLatency, f.sent[0].Class == Bulk, "%s after the burst", elapsed)
	}
}
