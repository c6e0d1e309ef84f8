package flowcontrol

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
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

func TestSingleUseAcquisitionIsChargedForItsGaps(t *testing.T) {
	getSurcharge := func(operation meridianv1.Operation) int {
		return GetRequestCost(&meridianv1.Request{Operation: operation, SingleUse: true, AcquireId: 1 << 20}, 50) -
			GetRequestCost(&meridianv1.Request{Operation: operation}, 50)
	}
	require.Positive(t, getSurcharge(meridianv1.Operation_OPERATION_CANCEL))
	surcharge := getSurcharge(meridianv1.Operation_OPERATION_ACQUIRE)
	knownissuetest.ExpectFailure(t, knownissuetest.Check(surcharge > 0, "the surcharge for a used ID is %d", surcharge), "is 0$")
}
