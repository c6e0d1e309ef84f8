package rpcadapter

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const defaultTTLMilliseconds = 10_000

// generateID returns a non-zero ID from the runtime's ChaCha8 generator, which
// the operating system seeds.
func generateID() uint64 { return 1 + rand.Uint64N(math.MaxUint64) }

// OpenSession implements LockService.
func (s *Service) OpenSession(ctx context.Context, call *meridianv1.OpenSessionRequest) (*meridianv1.OpenSessionResponse, error) {
	opened := session{id: generateID(), ttlMilliseconds: cmp.Or(call.TtlMs, defaultTTLMilliseconds), namespace: call.Namespace}
	request := opened.newCommand(meridianv1.Operation_OPERATION_OPEN_SESSION)
	request.Attach = &meridianv1.Attach{Nonce: generateID(), TtlMs: opened.ttlMilliseconds, Label: call.Label}
	s.gateway.GetDirectoryPosition().CopyTo(request.Attach)
	response, err := getCaller(ctx).sessions.execute(ctx, request)
	if err != nil {
		return nil, err
	}
	opened.incarnation = response.Incarnation
	return &meridianv1.OpenSessionResponse{Session: opened.formatHandle(), ValidityMs: response.ValidityMs, SessionId: opened.id}, nil
}

// RenewSessions implements LockService. It takes one namespace, so that an
// unreachable owner cannot delay the renewals of another.
func (*Service) RenewSessions(ctx context.Context, call *meridianv1.RenewSessionsRequest) (*meridianv1.RenewSessionsResponse, error) {
	if count := len(call.Sessions); count == 0 || count > protocol.MaxSessionsPerRenewal {
		return nil, newArgumentError("the number of sessions (%d) must be from 1 to %d", count, protocol.MaxSessionsPerRenewal)
	}
	request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_RENEW, SingleUse: true}
	renewals := make([]*meridianv1.SessionRenewal, len(call.Sessions))
	for i, handle := range call.Sessions {
		renewed, err := parseHandle(handle)
		if err != nil {
			return nil, err
		}
		if i > 0 && renewed.namespace != request.Namespace {
			return nil, newArgumentError("the namespace of sessions[%d] (%q) must equal that of sessions[0] (%q)", i, renewed.namespace, request.Namespace)
		}
		request.Namespace = renewed.namespace
		request.SessionIds, request.Incarnations = append(request.SessionIds, renewed.id), append(request.Incarnations, renewed.incarnation)
		renewals[i] = &meridianv1.SessionRenewal{ValidityMs: renewed.ttlMilliseconds}
	}
	response, err := getCaller(ctx).sessions.execute(ctx, request)
	if isSessionLoss(err) {
		response = &meridianv1.Response{Renewals: make([]uint64, len(renewals))}
	} else if err != nil {
		return nil, err
	}
	for i, renewal := range renewals {
		renewal.ValidityMs = min(renewal.ValidityMs, response.ValidityMs)
		if response.Renewals[i] == 0 {
			renewal.ValidityMs, renewal.Expired = 0, !response.Stale
		}
	}
	return &meridianv1.RenewSessionsResponse{Renewals: renewals}, nil
}

// CloseSession implements LockService.
func (*Service) CloseSession(ctx context.Context, call *meridianv1.CloseSessionRequest) (*meridianv1.CloseSessionResponse, error) {
	closed, err := parseHandle(call.Session)
	if err != nil {
		return nil, err
	}
	_, err = getCaller(ctx).sessions.execute(ctx, closed.newCommand(meridianv1.Operation_OPERATION_CLOSE_SESSION))
	if getStatus(err) == meridianv1.Status_STATUS_SESSION_EXPIRED {
		err = nil
	}
	return &meridianv1.CloseSessionResponse{}, err
}
