package rpcadapter

import (
	"context"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// Cancel implements LockService.
func (*Service) Cancel(ctx context.Context, call *meridianv1.CancelRequest) (*meridianv1.CancelResponse, error) {
	request, err := buildLockCommand(meridianv1.Operation_OPERATION_CANCEL, call, call.AdditionalLocks)
	if err != nil {
		return nil, err
	}
	request.AcquireId, request.SingleUse = call.AcquireId, true
	caller := getCaller(ctx)
	_, err = caller.sessions.execute(ctx, request)
	caller.acquisitions.notifyChange(acquisitionKey{request.SessionId, request.AcquireId}, 0)
	return &meridianv1.CancelResponse{}, err
}
