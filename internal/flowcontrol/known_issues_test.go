package flowcontrol

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestSingleUseAcquisitionIsChargedForItsGaps(t *testing.T) {
	getSurcharge := func(operation meridianv1.Operation) int {
		return GetRequestCost(&meridianv1.Request{Operation: operation, SingleUse: true, AcquireId: 1 << 20}, 50) -
			GetRequestCost(&meridianv1.Request{Operation: operation}, 50)
	}
	require.Positive(t, getSurcharge(meridianv1.Operation_OPERATION_CANCEL))
	surcharge := getSurcharge(meridianv1.Operation_OPERATION_ACQUIRE)
	knownissuetest.ExpectFailure(t, knownissuetest.Check(surcharge > 0, "the surcharge for a used ID is %d", surcharge), "is 0$")
}
