package clientcore

import (
	"testing"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// An owner gives RETRY to a move that it has applied if it has no lease yet, or is taken over while the response waits for its
// secondary. A new leader gives it to a gateway's repetition of a move that its predecessor has applied.
func TestElectionMoveIsRejectedOnlyByItsFirstResponse(t *testing.T) {
	const operation = meridianv1.Operation_OPERATION_MOVE_ELECTION
	for firstOutcome, expected := range map[string]error{"rejection": ErrFailedPrecondition, "retry": ErrUnavailable, "timeout": ErrUnavailable} {
		h, done := newHarness(t), newResult()
		move := &meridianv1.ElectionMove{Election: "a", Successor: "green", Revoke: true}
		h.core.StartQuery(&Query{Request: &meridianv1.Request{Operation: operation, Namespace: "orders", Name: "set", Token: 1, ElectionMove: move}}, done)
		switch firstOutcome {
		case "retry":
			h.answerRequest(h.expectRequest(operation), meridianv1.Status_STATUS_RETRY)
		case "timeout":
			h.expectRequest(operation)
			h.advanceTime(responseTimeout)
		}
		h.answerRequest(h.expectRequest(operation), meridianv1.Status_STATUS_FAILED_PRECONDITION)
		h.ErrorIs(done.err, expected, firstOutcome)
	}
}
