package rpcadapter

import (
	"cmp"
	"context"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Get implements LockService.
func (*Service) Get(ctx context.Context, call *meridianv1.GetRequest) (*meridianv1.LockState, error) {
	request, err := buildLockQuery(meridianv1.Operation_OPERATION_GET, call.Lock)
	if err != nil {
		return nil, err
	}
	response, err := getCaller(ctx).queries.execute(ctx, request)
	return response.GetState(), err
}

// ValidateToken implements LockService.
func (*Service) ValidateToken(ctx context.Context, call *meridianv1.ValidateTokenRequest) (*meridianv1.ValidateTokenResponse, error) {
	request, err := buildLockQuery(meridianv1.Operation_OPERATION_VALIDATE_TOKEN, call.Lock)
	if err != nil {
		return nil, err
	}
	request.Token, request.Shared, request.Permits = call.Token, call.Shared, call.Permits
	response, err := getCaller(ctx).queries.execute(ctx, request)
	return &meridianv1.ValidateTokenResponse{ValidityMs: response.GetValidityMs(), Slot: response.GetSlot()}, err
}

// ForceRelease implements LockService.
func (*Service) ForceRelease(ctx context.Context, call *meridianv1.ForceReleaseRequest) (*meridianv1.LockState, error) {
	if call.Token == 0 {
		return nil, newMissingNumberError("token", "pass the holder's token from Get")
	}
	request, err := buildLockQuery(meridianv1.Operation_OPERATION_FORCE_RELEASE, call.Lock)
	if err != nil {
		return nil, err
	}
	request.Token, request.AcquireId = call.Token, generateID()
	response, err := getCaller(ctx).queries.execute(ctx, request)
	return response.GetState(), err
}

// List implements LockService.
func (*Service) List(ctx context.Context, call *meridianv1.ListRequest) (*meridianv1.ListPage, error) {
	response, err := getCaller(ctx).queries.execute(ctx, &meridianv1.Request{
		Operation: meridianv1.Operation_OPERATION_LIST,
		Namespace: call.Namespace,
		List: &meridianv1.ListQuery{
			Kind: cmp.Or(call.Kind, meridianv1.ListKind_LIST_KIND_LOCKS), Prefix: call.Prefix, PageSize: call.PageSize, PageToken: call.PageToken,
			History: call.History, Contention: call.Contention,
		},
	})
	return cmp.Or(response.GetPage(), &meridianv1.ListPage{}), err
}

// Admin implements LockService.
func (*Service) Admin(ctx context.Context, call *meridianv1.AdminRequest) (*meridianv1.AdminResponse, error) {
	response, err := getCaller(ctx).queries.execute(ctx, &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_ADMIN, Admin: call})
	return cmp.Or(response.GetAdmin(), &meridianv1.AdminResponse{}), err
}

func buildLockQuery(operation meridianv1.Operation, path string) (*meridianv1.Request, error) {
	namespace, name, err := protocol.SplitPath(path)
	if err != nil {
		return nil, newArgumentError("%v", err)
	}
	return &meridianv1.Request{Operation: operation, Namespace: namespace, Name: name}, nil
}
