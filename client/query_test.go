package client

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestRejectedRepetitionOfAForcedReleaseHasAnUnknownOutcome(t *testing.T) {
	for _, rejection := range []meridianv1.Status{meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, meridianv1.Status_STATUS_PERMISSION_DENIED} {
		var callID atomic.Uint64
		client := connectClient(t, startMockGateway(t, func(request *meridianv1.Request, response *meridianv1.Response) {
			if request.Operation != meridianv1.Operation_OPERATION_FORCE_RELEASE {
				return
			}
			if response.Status = rejection; callID.Swap(request.AcquireId) != request.AcquireId {
				response.Status = meridianv1.Status_STATUS_RETRY
			}
		}))
		_, err := client.ForceRelease(t.Context(), "orders/job", 1)
		require.ErrorIs(t, err, ErrUnavailable)
	}
}
