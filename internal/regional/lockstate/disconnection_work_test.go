package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestStepWorkOfEntryThatDisconnectsManySessions(t *testing.T) {
	const sessionCount = 40
	measureDisconnection := func(waiterCount int) int {
		f := newCountingFixture(t)
		f.acquire(holderSessionID, "a")
		f.writeAll(waiterCount, func(index int) *meridianv1.Request { return buildAcquire(uint64(1+index%sessionCount), true, "a") })
		return countVisits(func() {
			f.writeAll(sessionCount, func(index int) *meridianv1.Request {
				return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_DISCONNECT, SessionId: uint64(1 + index)}
			})
		})
	}
	growth := float64(measureDisconnection(10*tickTestSize)) / float64(measureDisconnection(tickTestSize))
	require.LessOrEqual(t, growth, maxWorkGrowth)
}

func TestOfferOfASessionThatDisconnectsBeyondTheWorkLimitTimesOut(t *testing.T) {
	const sessionCount = 2*tickBudget/waitersPerSession + 1
	f := newFixture(t)
	f.skipsInvariants = true
	f.acquire(holderSessionID, "a")
	f.acquire(holderSessionID, "b")
	f.writeAll(sessionCount*waitersPerSession, func(index int) *meridianv1.Request { return buildNumberedWaiter(index, "a") })
	offered := buildAcquire(sessionCount, true, "b")
	offered.AcquireId = 1 << 20
	f.write(offered)
	f.measureTicks(2 * maxSilence)
	f.releaseHolder("b")
	f.writeAll(sessionCount, func(index int) *meridianv1.Request {
		return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_DISCONNECT, SessionId: uint64(1 + index)}
	})
	require.Zero(t, f.countSuspendedWaiters())
	f.measureTicks(protocol.ProbeTimeout + testTick)
	require.Equal(t, statusOK, f.write(buildAcquire(holderSessionID, false, "b")).Status)
}
