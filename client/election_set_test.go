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

func TestMoveElectionReturnsOnlyOnceItsSuccessorLeads(t *testing.T) {
	var token atomic.Int64 // Each term ends at its first request, and only the third is the successor's.
	token.Store(1)
	client := connectClient(t, startMockGateway(t, func(request *meridianv1.Request, response *meridianv1.Response) {
		if request.Operation == meridianv1.Operation_OPERATION_GET {
			response.State = &LockState{Held: true, Token: token.Load(), Label: map[int64]string{2: "other", 3: "chosen"}[token.Load()]}
		} else if request.ElectionMove != nil && !token.CompareAndSwap(request.Token, request.Token+1) {
			response.Status = meridianv1.Status_STATUS_NOT_HELD
		}
	}))
	require.NoError(t, client.MoveElection(t.Context(), "orders/books", 1, &ElectionMove{Election: "a", Successor: "chosen", Revoke: true}))
	require.EqualValues(t, 3, token.Load())
	require.ErrorIs(t, client.MoveElection(t.Context(), "orders/books", 1, &ElectionMove{Election: "a", Successor: "other"}), ErrNotHeld)
}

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
	require.ErrorIs(t, err, ErrNotHeld)
	require.ErrorContains(t, err, "the term under token 1 has ended")
}
