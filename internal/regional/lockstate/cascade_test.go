package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const cascadeTestSize = tickTestSize / 2

// probeRecorder keeps the acquisitions that the leader asks for their ACQUIRE.
type probeRecorder struct {
	*fixture
	acquireIDs []uint64
}

func (r *probeRecorder) SendResponse(route Route, response *meridianv1.Response) {
	if response.Event == meridianv1.Event_EVENT_RESYNC && response.AcquireId != 0 {
		r.acquireIDs = append(r.acquireIDs, response.AcquireId)
	}
	r.fixture.SendResponse(route, response)
}

func buildNumberedReader(index int) *meridianv1.Request {
	request := buildNumberedWaiter(index, "a")
	request.Shared = true
	return request
}

func TestStepWorkOfReleaseToReaders(t *testing.T) {
	requireBoundedWork(t, cascadeTestSize, func(f *fixture, size int) int {
		probes, token := &probeRecorder{fixture: f}, f.acquire(holderSessionID, "a").Token
		f.context.Output = probes
		f.writeAll(size, buildNumberedReader)
		count := countVisits(func() { f.write(buildRelease(holderSessionID, token, "a")) })
		for len(probes.acquireIDs) > 0 {
			request := buildNumberedReader(int(takeAll(&probes.acquireIDs)[0] - 1))
			count = max(count, countVisits(func() { require.Equal(t, statusOK, f.write(request).Status) }))
		}
		require.EqualValues(t, size, f.getLock("a").HolderCount)
		require.NoError(t, f.state.CheckInvariants())
		return count
	})
}

// fillDisconnectedQueue returns the token of the holder. The only live waiter is the last.
func (f *fixture) fillDisconnectedQueue(size int) int64 {
	token := f.fillQueue(size)
	for index := range size / waitersPerSession {
		f.disconnectSession(uint64(1 + index))
	}
	require.Equal(f.t, statusQueued, f.acquire(holderSessionID+1, "a").Status)
	return token
}

func TestStepWorkOfReleaseToDeadWaiters(t *testing.T) {
	requireBoundedWork(t, 2*cascadeTestSize, func(f *fixture, size int) int {
		token := f.fillDisconnectedQueue(size)
		count := countVisits(func() { f.write(buildRelease(holderSessionID, token, "a")) })
		for range 2 * size / tickBudget {
			f.answerProbe(holderSessionID + 1)
			count = max(count, f.measureTicks(testTick))
		}
		require.EqualValues(t, holderSessionID+1, f.getLock("a").SessionId)
		return count
	})
}

func TestNextLeaderContinuesAnInterruptedCascade(t *testing.T) {
	f := newFixture(t)
	f.skipsInvariants = true
	f.write(buildRelease(holderSessionID, f.fillDisconnectedQueue(cascadeTestSize), "a"))
	require.False(t, f.getLock("a").Held)
	f.state = f.restoreSnapshot()
	f.state.StartLeading(f.context.Now)
	f.measureTicks(5 * testTick)
	require.EqualValues(t, holderSessionID+1, f.getLock("a").SessionId)
	require.NoError(t, f.state.CheckInvariants())
}
