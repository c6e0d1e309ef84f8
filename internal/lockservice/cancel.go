package lockservice

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

const cancelRetryInterval = time.Second

// Cancel implements LockService.
func (*Service) Cancel(ctx context.Context, call *meridianv1.CancelRequest) (*meridianv1.CancelResponse, error) {
	request, err := buildLockCommand(meridianv1.Operation_OPERATION_CANCEL, call, call.AdditionalLocks)
	if err != nil {
		return nil, err
	}
	request.AcquireId = call.AcquireId
	caller := getCaller(ctx)
	// An interrupted call sends nothing more, so no ACQUIRE follows the CANCEL.
	if waiting := caller.acquisitions.findAcquisition(acquisitionKey{request.SessionId, request.AcquireId}); waiting != nil {
		waiting.interrupt(connect.NewError(connect.CodeCanceled, errors.New("the acquisition was canceled")))
	}
	_, err = caller.sessions.execute(ctx, request)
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
