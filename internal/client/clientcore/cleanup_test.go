package clientcore

import (
	"testing"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestRejectedReleaseIsSentAgainAfterARenewal(t *testing.T) {
	h := newHarness(t)
	released := newResult()
	h.acquireGrant().Release("", released)
	h.answerRequest(h.expectRequest(meridianv1.Operation_OPERATION_RELEASE), meridianv1.Status_STATUS_NOT_FOUND)
	h.ErrorIs(released.err, ErrNotFound)
	h.Empty(h.takeRequests())

	h.answerRenewal(h.awaitRenewals()[0], testValidityMs, 1)
	h.expectRequest(meridianv1.Operation_OPERATION_RELEASE)
}

func TestAcquisitionRejectedForItsTTLIsCanceledOnceTheSessionExists(t *testing.T) {
	h := newHarness(t)
	rejected := h.requestLock()
	h.answerRequest(rejected.request, meridianv1.Status_STATUS_INVALID_ARGUMENT)
	h.ErrorIs(rejected.err, ErrInvalidArgument)
	h.answerRequest(h.expectRequest(meridianv1.Operation_OPERATION_CANCEL), meridianv1.Status_STATUS_INVALID_ARGUMENT)

	h.acquireGrant()
	h.answerRenewal(h.awaitRenewals()[0], testValidityMs, 1)
	h.Equal(rejected.request.AcquireId, h.expectRequest(meridianv1.Operation_OPERATION_CANCEL).AcquireId)
}
