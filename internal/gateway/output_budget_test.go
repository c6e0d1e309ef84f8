package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnreadOutputClosesOnlyConnectionsOfTheIdentityWithTheMost(t *testing.T) {
	const (
		valueSize         = 1_000_000
		slowResponseCount = maxOutputSize / 2 / valueSize
		// Each offending connection has less output than the slow one.
		offendingResponseCount   = slowResponseCount / 2
		offendingConnectionCount = 2 + maxTotalOutputSize/valueSize/offendingResponseCount
	)
	f := startFixture(t, 2*testTimeout)
	slow := f.connect("worker")
	slow.sendCopies(newGet(valueSize), slowResponseCount)
	for range offendingConnectionCount {
		f.connect("observer").sendCopies(newGet(valueSize), offendingResponseCount)
	}
	require.Eventually(t, func() bool { return f.gateway.counters.closedCount.Load() > 0 }, testTimeout/2, 10*time.Millisecond)
	for range slowResponseCount {
		require.Len(t, slow.receiveResponse().State.Value, valueSize)
	}
}

func TestOutputBudgetCountsOnlyUnwrittenOutput(t *testing.T) {
	var budget outputBudget
	written, closed := outputQueue{budget: &budget}, outputQueue{budget: &budget}
	written.add(make([]byte, 2*outputAllowance))
	closed.add(make([]byte, 2*outputAllowance))
	written.take()
	require.Greater(t, budget.totalSize, 4*outputAllowance)
	written.finish()
	closed.close()
	require.Zero(t, budget.totalSize)
	require.Empty(t, budget.sizes)
}
