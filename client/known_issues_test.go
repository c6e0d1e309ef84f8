package client

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

// The successor wins and fails between two polls, so another instance leads, and a move to the successor is rejected.
func TestMoveToAFailedSuccessorReportsTheEndedTerm(t *testing.T) {
	statuses := []meridianv1.Status{meridianv1.Status_STATUS_OK, meridianv1.Status_STATUS_NOT_HELD, meridianv1.Status_STATUS_FAILED_PRECONDITION}
	var requestCount atomic.Int32
	client := connectClient(t, startMockGateway(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		if request.Operation == meridianv1.Operation_OPERATION_GET {
			response.State = &LockState{Held: true, Token: 3, Label: "other"}
		} else if request.ElectionMove != nil {
			response.Status = statuses[min(int(requestCount.Add(1)), len(statuses))-1]
		}
	}))
	err := client.MoveElection(t.Context(), "orders/books", 1, &ElectionMove{Election: "a", Successor: "chosen"})
	require.Error(t, err)
	failure := knownissuetest.Check(strings.Contains(err.Error(), "has ended"), "the error is: %v", err)
	knownissuetest.ExpectFailure(t, failure, "may still end the term")
}
