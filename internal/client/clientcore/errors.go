package clientcore

import (
	"errors"
	"fmt"
	"strings"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// Package client exports and documents these errors.
var (
	ErrLocked             = errors.New("lock is taken")
	ErrLockLost           = errors.New("lock lost")
	ErrNotHeld            = errors.New("lock is not held")
	ErrUnavailable        = errors.New("unavailable")
	ErrResourceExhausted  = errors.New("resource exhausted")
	ErrInvalidArgument    = errors.New("invalid argument")
	ErrNotFound           = errors.New("not found")
	ErrAlreadyExists      = errors.New("already exists")
	ErrPermissionDenied   = errors.New("permission denied")
	ErrFailedPrecondition = errors.New("failed precondition")
	ErrClosed             = errors.New("session or client is closed")
	ErrShutdownTimeout    = errors.New("shutdown timed out")
)

var (
	errNotConnected       = errors.New("not connected")
	errReleased           = fmt.Errorf("%w: the grant was released", ErrNotHeld)
	errDeadlinePassed     = fmt.Errorf("%w: the session was not renewed before its deadline", ErrLockLost)
	errSessionExpired     = fmt.Errorf("%w: the session has expired or was revoked", ErrLockLost)
	errIncarnationChanged = fmt.Errorf("%w: the server has a different incarnation of the session", ErrLockLost)
	errTokenRejected      = fmt.Errorf("%w: the server rejected the grant's token", ErrLockLost)
	errSessionAbandoned   = fmt.Errorf("%w: the elector's shutdown has timed out", ErrLockLost)
	errGrantRevoked       = fmt.Errorf("%w: an operator has revoked the grant", ErrLockLost)
	errCloseUnanswered    = fmt.Errorf("%w: the session expired before its close was acknowledged", ErrUnavailable)
	errRepeatedExpiry     = fmt.Errorf("%w: the namespace's owner repeatedly did not answer within the session's TTL", ErrUnavailable)
	errTooManyCalls       = fmt.Errorf("%w: the client has reached its limit of %d unfinished calls", ErrResourceExhausted, maxUnfinishedCalls)
)

var errorsByStatus = map[meridianv1.Status]error{
	meridianv1.Status_STATUS_LOCKED:              ErrLocked,
	meridianv1.Status_STATUS_NOT_HELD:            ErrNotHeld,
	meridianv1.Status_STATUS_UNAVAILABLE:         ErrUnavailable,
	meridianv1.Status_STATUS_RESOURCE_EXHAUSTED:  ErrResourceExhausted,
	meridianv1.Status_STATUS_INVALID_ARGUMENT:    ErrInvalidArgument,
	meridianv1.Status_STATUS_NOT_FOUND:           ErrNotFound,
	meridianv1.Status_STATUS_ALREADY_EXISTS:      ErrAlreadyExists,
	meridianv1.Status_STATUS_PERMISSION_DENIED:   ErrPermissionDenied,
	meridianv1.Status_STATUS_FAILED_PRECONDITION: ErrFailedPrecondition,
}

// StatusError is a response whose status is not OK.
type StatusError struct {
	Status meridianv1.Status
	// Message gives the cause, such as the name of an unreachable owner.
	Message string
	// RetryAfter is the delay that the server suggests before a retry, or 0.
	RetryAfter time.Duration
}

func (e *StatusError) Error() string {
	summary := "unexpected status " + e.Status.String()
	if sentinel := e.Unwrap(); sentinel != nil {
		summary = sentinel.Error()
	}
	if e.Message == "" {
		return summary
	}
	return summary + ": " + e.Message
}

// Unwrap returns the sentinel error for e.Status.
func (e *StatusError) Unwrap() error { return errorsByStatus[e.Status] }

// GetResponseError returns a *StatusError, or nil if the status of response is OK.
func GetResponseError(response *meridianv1.Response) error {
	if response.Status == meridianv1.Status_STATUS_OK {
		return nil
	}
	return &StatusError{Status: response.Status, Message: response.Message, RetryAfter: clock.FromMilliseconds(response.RetryAfterMs)}
}

// getErrorReason reads the message only for a server of release 0.6.0, which sets no reason.
func getErrorReason(response *meridianv1.Response) meridianv1.ErrorReason {
	switch status, message := response.Status, response.Message; {
	case response.Reason != meridianv1.ErrorReason_ERROR_REASON_UNSPECIFIED:
	case status == meridianv1.Status_STATUS_PERMISSION_DENIED && strings.Contains(message, "was opened by another identity"):
		return meridianv1.ErrorReason_ERROR_REASON_FOREIGN_SESSION
	case status == meridianv1.Status_STATUS_INVALID_ARGUMENT && strings.Contains(message, "exceeds the delegation duration"):
		return meridianv1.ErrorReason_ERROR_REASON_TTL_TOO_LONG
	}
	return response.Reason
}

func wrapInvalidArgument(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrInvalidArgument, err)
}
