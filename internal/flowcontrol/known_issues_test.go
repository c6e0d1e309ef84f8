package flowcontrol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestSteadyConnectionBecomesSparseAgainAfterABurst(t *testing.T) {
	const bulkLatency = 5 * actor.TickInterval
	f := newFixture(0, Demand{IsShared: true})
	f.submitRun(newRun(1, 1, 2*identityAllowance))
	for elapsed := actor.TickInterval; elapsed <= 2*bulkLatency; elapsed += actor.TickInterval {
		f.RecordAnswer(write, sumUsage(f.answerRuns(actor.TickInterval)), bulkLatency)
		f.Tick(f.now)
		f.submitRun(newRun(1, 1, 60))
		require.Len(t, f.sent, 1)
		if elapsed < bulkLatency {
			require.Equal(t, Bulk, f.sent[0].Class, "a write must not overtake the burst after %s", elapsed)
		}
	}
	class := f.sent[0].Class
	failure := knownissuetest.Check(class == Sparse, "a small write %s after the burst is not sparse (bulk: %t)", 2*bulkLatency, class == Bulk)
	knownissuetest.ExpectFailure(t, failure, `\(bulk: true\)`)
}
