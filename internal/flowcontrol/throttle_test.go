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

const read = peerpb.BatchKind_BATCH_KIND_READ

func TestOnlyInteractiveRequestsOfAnotherIdentityContend(t *testing.T) {
	var tracker DemandTracker
	now := clock.Instant(time.Hour)
	isContendedAfter := func(batch *peerpb.Batch, identity protocol.IdentityID, connection protocol.ConnectionID) bool {
		batch.Segments = protocol.AppendSegment(nil, protocol.Segment{Identity: identity, Connection: connection})
		tracker.AddBatch(batch, now)
		return !tracker.GetDemand(false, now).IsUncontended
	}
	require.True(t, isContendedAfter(&peerpb.Batch{}, 1, 1), "a flood starts throttled")
	require.False(t, isContendedAfter(&peerpb.Batch{HasBulk: true}, 1, 1), "the flooder's own requests")
	require.False(t, isContendedAfter(&peerpb.Batch{Kind: peerpb.BatchKind_BATCH_KIND_RENEW}, 2, 2), "a holder")
	require.False(t, isContendedAfter(&peerpb.Batch{Kind: read, IsBackground: true}, 2, 0), "a watch")
	require.True(t, isContendedAfter(&peerpb.Batch{}, 2, 2), "an acquire")
	now = now.Add(interactiveTimeout)
	require.False(t, isContendedAfter(&peerpb.Batch{HasBulk: true, IsBackground: true}, 3, 3), "another pipelining identity")
}

func TestPipeliningConnectionIsNotInteractive(t *testing.T) {
	f := newFixture(0, Demand{})
	countInteractiveRuns := func(runCount, cost int) (count int) {
		f.Tick(f.now)
		for range runCount {
			f.submitRun(newRun(1, 1, cost))
		}
		for _, run := range f.answerRuns(actor.TickInterval) {
			if run.IsInteractive {
				count++
			}
		}
		return count
	}
	require.Equal(t, 10, countInteractiveRuns(10, 60))
	countInteractiveRuns(100, Quantum)
	require.Zero(t, countInteractiveRuns(100, Quantum))
	for range 10 { // Between two bursts, each of several groups has its own sparse allowance.
		require.Zero(t, countInteractiveRuns(identityAllowance/Quantum, Quantum))
	}
	f.now = f.now.Add(meterTimeout)
	require.Equal(t, 10, countInteractiveRuns(10, 60))
}

// floodModel is a leader that serves one queue at capacity, in cost per second, and answers reads after a confirmation of 1 ms.
type floodModel struct {
	capacity, estimatedCost, realCost int
}

// run returns the real cost that a throttled flood gets in its third second, and its longest wait at the leader.
func (m floodModel) run() (servedCost int, maxWait time.Duration) {
	const step, confirmationDelay = 100 * time.Microsecond, time.Millisecond
	type answer struct {
		usage         Usage
		sentAt, dueAt clock.Instant
	}
	var (
		answers []answer
		meter   Meter
	)
	f := newFixture(0, Demand{IsShared: true, BulkGatewayCount: 1})
	f.roundTrips = nil
	f.AddRoundTrip(confirmationDelay)
	idleAt := f.now
	for elapsed := time.Duration(0); elapsed < 3*time.Second; elapsed, f.now = elapsed+step, f.now.Add(step) {
		if elapsed%actor.TickInterval == 0 {
			f.Tick(f.now)
		}
		if elapsed == 2*time.Second {
			servedCost, maxWait = 0, 0
		}
		for ; len(answers) > 0 && answers[0].dueAt <= f.now; answers = answers[1:] {
			f.RecordRealCost(answers[0].usage, m.realCost)
			f.RecordAnswer(read, answers[0].usage, f.now.Sub(answers[0].sentAt))
			f.ReleaseUsage(read, answers[0].usage)
		}
		for {
			run := newRun(1, 1, m.estimatedCost)
			isDue := false
			for !isDue && f.GetBacklogSize(read, &run.Segment) < 2*Quantum {
				if isDue = f.Admit(read, &run, &meter); !isDue {
					f.Enqueue(read, run, false)
				}
			}
			if !isDue {
				if run, isDue = f.Dequeue(read, f.now); !isDue {
					break
				}
			}
			servedCost, maxWait = servedCost+m.realCost, max(maxWait, idleAt.Sub(f.now))
			idleAt = max(idleAt, f.now).Add(time.Second * time.Duration(m.realCost) / time.Duration(m.capacity))
			answers = append(answers, answer{sumUsage([]Run{run}), f.now, idleAt.Add(confirmationDelay)})
		}
	}
	return servedCost, maxWait
}

func TestThrottledFloodUsesIdleCapacityWithAShortQueue(t *testing.T) {
	for _, capacity := range []int{24 << 20, 60 << 20, 120 << 20} {
		servedCost, maxWait := floodModel{capacity, Quantum, Quantum}.run()
		require.Greater(t, servedCost, capacity*2/3)
		require.Less(t, maxWait, 4*time.Millisecond)
	}
}

func TestEmptyPagesAreChargedTheirRealCost(t *testing.T) {
	const realCost = 200
	servedCost, _ := floodModel{fullRate, pageCost, realCost}.run()
	require.Greater(t, servedCost/realCost, 30_000)
}
