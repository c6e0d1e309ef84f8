package rpcadapter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"

	"connectrpc.com/connect"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/gateway"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Metadata keys of an error.
const (
	statusKey     = "Meridian-Status"
	reasonKey     = "Meridian-Reason"
	retryAfterKey = "Meridian-Retry-After-Ms"
	ticketKey     = "Meridian-Ticket"
)

var codesByStatus = map[meridianv1.Status]connect.Code{
	meridianv1.Status_STATUS_QUEUED:              connect.CodeDeadlineExceeded,
	meridianv1.Status_STATUS_LOCKED:              connect.CodeAborted,
	meridianv1.Status_STATUS_NOT_HELD:            connect.CodeFailedPrecondition,
	meridianv1.Status_STATUS_SESSION_EXPIRED:     connect.CodeFailedPrecondition,
	meridianv1.Status_STATUS_RETRY:               connect.CodeUnavailable,
	meridianv1.Status_STATUS_UNAVAILABLE:         connect.CodeUnavailable,
	meridianv1.Status_STATUS_RESOURCE_EXHAUSTED:  connect.CodeResourceExhausted,
	meridianv1.Status_STATUS_INVALID_ARGUMENT:    connect.CodeInvalidArgument,
	meridianv1.Status_STATUS_NOT_FOUND:           connect.CodeNotFound,
	meridianv1.Status_STATUS_ALREADY_EXISTS:      connect.CodeAlreadyExists,
	meridianv1.Status_STATUS_PERMISSION_DENIED:   connect.CodePermissionDenied,
	meridianv1.Status_STATUS_FAILED_PRECONDITION: connect.CodeFailedPrecondition,
	// Not CANCELED: gRPC libraries also report that for a reset stream, whose acquisition continues.
	meridianv1.Status_STATUS_ACQUISITION_ENDED: connect.CodeAborted,
}

// sessionLossError is the cause of a rejection with Response.SessionsLost.
type sessionLossError struct{ error }

func isSessionLoss(err error) bool { return errors.As(err, new(sessionLossError)) }

func convertRejection(rejection *meridianv1.Response) error {
	cause := errors.New(cmp.Or(rejection.Message, clientcore.GetResponseError(rejection).Error()))
	if rejection.SessionsLost {
		cause = sessionLossError{cause}
	}
	err := connect.NewError(cmp.Or(codesByStatus[rejection.Status], connect.CodeUnknown), cause)
	err.Meta().Set(statusKey, rejection.Status.String())
	if rejection.Reason != meridianv1.ErrorReason_ERROR_REASON_UNSPECIFIED {
		err.Meta().Set(reasonKey, rejection.Reason.String())
	}
	if rejection.RetryAfterMs > 0 {
		err.Meta().Set(retryAfterKey, strconv.Itoa(int(rejection.RetryAfterMs)))
	}
	if rejection.Admin.GetTicketExpired() {
		err.Meta().Set(ticketKey, "expired")
	} else if rejection.Admin.GetTicket() != 0 {
		err.Meta().Set(ticketKey, "rejected")
	}
	return err
}

func newStatusError(status meridianv1.Status, format string, arguments ...any) error {
	return convertRejection(&meridianv1.Response{Status: status, Message: fmt.Sprintf(format, arguments...)})
}

// ConvertFailure returns the error of a call that is rejected with status before it reaches the Service.
func ConvertFailure(status meridianv1.Status, cause error) error {
	return newStatusError(status, "%v", cause)
}

func newArgumentError(format string, arguments ...any) error {
	return newStatusError(meridianv1.Status_STATUS_INVALID_ARGUMENT, format, arguments...)
}

func convertGatewayError(err error) error {
	switch {
	case errors.Is(err, protocol.ErrFrameTooLarge):
		return newArgumentError("%v", err)
	case errors.Is(err, access.ErrTooManyConnections):
		return newStatusError(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, "%v", err)
	case errors.Is(err, gateway.ErrClosed):
		return newStatusError(meridianv1.Status_STATUS_UNAVAILABLE, "%v", err)
	default:
		return err
	}
}

// getStatus returns the status that err stems from, or STATUS_OK if there is none.
func getStatus(err error) meridianv1.Status {
	if rejection, ok := errors.AsType[*connect.Error](err); ok {
		return meridianv1.Status(meridianv1.Status_value[rejection.Meta().Get(statusKey)])
	}
	return meridianv1.Status_STATUS_OK
}

func isTransient(err error) bool {
	code := connect.CodeOf(err)
	return code == connect.CodeUnavailable || code == connect.CodeResourceExhausted
}

// getContextError returns UNAVAILABLE if the cause of ctx is gateway.ErrClosed.
func getContextError(ctx context.Context) error { return convertGatewayError(context.Cause(ctx)) }

// newMissingNumberError rejects a call that omits field, without which a delayed copy
// of the call is indistinguishable from a new one.
func newMissingNumberError(field, correction string) error {
	return newArgumentError("%s must be set and not 0, so that a delayed copy of the call has no effect: %s", field, correction)
}
