package client

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// moveElection gets statuses for its repetitions, and then the last of them.
func moveElection(t *testing.T, statuses ...meridianv1.Status) error {
	var requestCount atomic.Int32
	client := connectClient(t, startMockGateway(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		if request.ElectionMove != nil {
			response.Status = statuses[min(int(requestCount.Add(1)), len(statuses))-1]
		}
	}))
	return client.MoveElection(t.Context(), "orders/books", 1, &ElectionMove{Election: "a"})
}

func TestMoveElectionOutlastsARateLimit(t *testing.T) {
	require.NoError(t, moveElection(t, meridianv1.Status_STATUS_OK, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, meridianv1.Status_STATUS_NOT_HELD))
}

func TestAcceptedElectionMoveIsNeverReportedAsRejected(t *testing.T) {
	require.ErrorIs(t, moveElection(t, meridianv1.Status_STATUS_FAILED_PRECONDITION), ErrFailedPrecondition)
	err := moveElection(t, meridianv1.Status_STATUS_OK, meridianv1.Status_STATUS_FAILED_PRECONDITION)
	require.ErrorIs(t, err, ErrUnavailable)
	require.NotErrorIs(t, err, ErrFailedPrecondition)
}
