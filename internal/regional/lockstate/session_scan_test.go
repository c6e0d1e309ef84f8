package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// Each waiter that has just sent a command is due at the next scan, which may be the next tick of a leader that lacks processors.
func TestSessionsThatAreDueAtEachTickPostponeNoExpiry(t *testing.T) {
	f := newFixture(t)
	f.skipsInvariants = true
	const blockerID, deadHolderID = holderSessionID, holderSessionID + 1
	repeatWaiters := func() {
		f.acquire(blockerID, "a")
		f.writeAll(tickBudget, func(index int) *meridianv1.Request {
			request := buildAcquire(uint64(1+index), true, "a")
			request.AcquireId = 1
			return request
		})
	}
	repeatWaiters()
	f.acquire(deadHolderID, "b")
	f.context.Now = f.context.Now.Add(f.context.Drift.AddMargin(testTTL))
	for range 2 {
		repeatWaiters()
		f.context.Now = f.context.Now.Add(scanInterval)
		f.apply(f.state.ListTimeoutCommands(f.context)...)
	}
	require.False(t, f.getLock("b").Held)
}
