package clientcore

import (
	"testing"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestElectionMoveIsRejectedOnlyIfEveryCopyWasAnswered(t *testing.T) {
	const operation = meridianv1.Operation_OPERATION_MOVE_ELECTION
	for isAnswered, expected := range map[bool]error{true: ErrFailedPrecondition, false: ErrUnavailable} {
		h, done := newHarness(t), newResult()
		move := &meridianv1.ElectionMove{Election: "a", Successor: "green", Revoke: true}
		h.core.StartQuery(&Query{Request: &meridianv1.Request{Operation: operation, Namespace: "orders", Name: "set", Token: 1, ElectionMove: move}}, done)
		if first := h.expectRequest(operation); isAnswered {
			h.answerRequest(first, meridianv1.Status_STATUS_RETRY)
		} else {
			h.advanceTime(responseTimeout)
		}
		h.answerRequest(h.expectRequest(operation), meridianv1.Status_STATUS_FAILED_PRECONDITION)
		h.ErrorIs(done.err, expected)
	}
}
