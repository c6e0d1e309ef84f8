package client

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestMoveElectionOutlastsARateLimit(t *testing.T) {
	statuses := []meridianv1.Status{meridianv1.Status_STATUS_OK, meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, meridianv1.Status_STATUS_NOT_HELD}
	var requestCount atomic.Int32
	client := connectClient(t, startMockGateway(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		if request.ElectionMove != nil {
			response.Status = statuses[min(int(requestCount.Add(1)), len(statuses))-1]
		}
	}))
	require.NoError(t, client.MoveElection(t.Context(), "orders/books", 1, &ElectionMove{Election: "a"}))
}
