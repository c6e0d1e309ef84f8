package rpcadapter

import (
	"context"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const cancelRetryInterval = time.Second

// Cancel implements LockService.
func (*Service) Cancel(ctx context.Context, call *meridianv1.CancelRequest) (*meridianv1.CancelResponse, error) {
	request, err := buildLockCommand(meridianv1.Operation_OPERATION_CANCEL, call, call.AdditionalLocks)
	if err != nil {
		return nil, err
	}
	request.AcquireId, request.SingleUse = call.AcquireId, true
	caller := getCaller(ctx)
	_, err = caller.sessions.execute(ctx, request)
	caller.acquisitions.notifyChange(acquisitionKey{request.SessionId, request.AcquireId})
	return &meridianv1.CancelResponse{}, err
}

// cancelAbandoned cancels the acquisition of a failed call, and then removes it
// from the table. If the owner does not answer, it returns that error and keeps
// trying in the background, because another gateway may be renewing the session.
func (s *Service) cancelAbandoned(owner *identity, abandoned *acquisition, request *meridianv1.Request) error {
	request.Operation, request.Wait, request.Value = meridianv1.Operation_OPERATION_CANCEL, false, nil
	_, err := owner.sessions.execute(s.lifetime, request)
	if isTransient(err) && !owner.sessions.isClosed() {
		time.AfterFunc(cancelRetryInterval, func() { _ = s.cancelAbandoned(owner, abandoned, request) })
	} else {
		owner.acquisitions.removeAcquisition(abandoned)
	}
	return err
}
