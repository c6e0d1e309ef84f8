package rpcadapter

import (
	"context"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// Release implements LockService.
func (*Service) Release(ctx context.Context, call *meridianv1.ReleaseRequest) (*meridianv1.ReleaseResponse, error) {
	request, err := buildLockCommand(meridianv1.Operation_OPERATION_RELEASE, call, call.AdditionalLocks)
	if err != nil {
		return nil, err
	}
	request.Token, request.Successor = call.Token, call.Successor
	if call.Successor != "" {
		request.ValueSequence = uint64(call.Sequence) + 1
	}
	_, err = getCaller(ctx).sessions.execute(ctx, request)
	return &meridianv1.ReleaseResponse{}, err
}

// Proclaim implements LockService.
func (*Service) Proclaim(ctx context.Context, call *meridianv1.ProclaimRequest) (*meridianv1.ProclaimResponse, error) {
	request, err := buildLockCommand(meridianv1.Operation_OPERATION_PROCLAIM, call, nil)
	if err != nil {
		return nil, err
	}
	if call.Sequence == 0 {
		return nil, newMissingNumberError("sequence", "number the grant's Proclaim calls 1, 2, 3 and so on")
	}
	request.Token, request.Value, request.ValueSequence = call.Token, call.Value, call.Sequence
	_, err = getCaller(ctx).sessions.execute(ctx, request)
	return &meridianv1.ProclaimResponse{}, err
}
