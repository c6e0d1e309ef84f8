package lockstate

import (
	"testing"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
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
	failure := knownissuetest.Check(growth <= maxWorkGrowth, "ten times the waiters take %.0f times the visits", growth)
	knownissuetest.ExpectFailure(t, failure, "take 10 times")
}
