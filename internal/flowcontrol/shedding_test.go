package flowcontrol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol"
)

// sheddingFixture treats a run with a RequestCount of 2 as a release, and one with 1 as an acquire.
type sheddingFixture struct {
	*fixture
	rejectedCounts map[protocol.IdentityID]int
}

func (*sheddingFixture) HasPriority(run *Run) bool { return run.RequestCount == 2 }

func (f *sheddingFixture) ShedRun(run *Run) {
	if !f.HasPriority(run) {
		f.rejectedCounts[run.Identity]++
		run.Items, run.RequestCount = nil, 0
	}
}

// newSheddingFixture returns a controller with a full window, and a backlog of acquires for identities 1 and 2.
func newSheddingFixture() *sheddingFixture {
	f := &sheddingFixture{newFixture(0, Demand{}), map[protocol.IdentityID]int{}}
	for connection := protocol.ConnectionID(100); !f.HasBacklog(write); connection++ {
		f.submitRun(newRun(3, connection, connectionAllowance))
	}
	for range 3 {
		f.submitRequest(1, 1)
		f.submitRequest(2, 1)
	}
	return f
}

func (f *sheddingFixture) submitRequest(identity protocol.IdentityID, requestCount int) {
	run := newRun(identity, protocol.ConnectionID(identity), 100)
	run.RequestCount = requestCount
	f.submitRun(run)
}

// runTicks frees no window.
func (f *sheddingFixture) runTicks(duration time.Duration, hasAnswers bool) {
	for end := f.now.Add(duration); f.now < end; {
		f.now = f.now.Add(actor.TickInterval)
		if f.Tick(f.now); hasAnswers {
			f.RecordAnswer(write, Usage{Sparse: Quantum}, time.Millisecond)
		}
		f.ShedWrites(f)
	}
}

func TestLateReleaseShedsOnlyItsIdentity(t *testing.T) {
	f := newSheddingFixture()
	f.runTicks(2*maxPriorityDelay, true)
	require.Empty(t, f.rejectedCounts, "a burst without releases may wait")

	f.submitRequest(1, 2)
	f.runTicks(maxPriorityDelay+2*actor.TickInterval, true)
	require.Equal(t, map[protocol.IdentityID]int{1: 2}, f.rejectedCounts, "the first run and the release stay")
	require.Equal(t, 2*(protocol.SegmentHeaderSize+100), f.GetBacklogSize(write, &protocol.Segment{Identity: 1, Connection: 1}))

	f.submitRequest(1, 1)
	f.runTicks(sheddingDelay, true)
	require.Equal(t, 3, f.rejectedCounts[1])

	for f.HasUnansweredRequests(write) {
		f.answerRuns(0)
	}
	f.runTicks(maxPriorityDelay, true)
	require.Empty(t, f.shedding.until)
}

func TestStallShedsNothing(t *testing.T) {
	f := newSheddingFixture()
	f.submitRequest(1, 2)
	f.runTicks(maxPriorityDelay/4, true)
	f.runTicks(2*maxPriorityDelay, false)
	f.runTicks(maxPriorityDelay/2, true)
	require.Empty(t, f.rejectedCounts)
}
