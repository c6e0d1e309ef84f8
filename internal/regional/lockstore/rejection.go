package lockstore

import (
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// Rejection is the answer to a command that did not succeed.
type Rejection struct {
	Status  meridianv1.Status
	Message string
	Reason  meridianv1.ErrorReason
	// RetryAfter is 0 unless the command cannot succeed earlier. For a minimum hold, it is a difference of ages.
	RetryAfter time.Duration
	// MaxTTLMilliseconds is set if the TTL of an attach exceeds it.
	MaxTTLMilliseconds uint32
	// LastRequestID is set if the command's ID is out of order.
	LastRequestID uint64
	// NeedsDirectory is set if an attach must name a later directory.
	NeedsDirectory bool
}

// NewRejection formats a message as fmt.Sprintf does.
func NewRejection(status meridianv1.Status, format string, values ...any) *Rejection {
	return &Rejection{Status: status, Message: fmt.Sprintf(format, values...)}
}

// NewForeignSessionRejection has a message that clients of release 0.6.0 recognize by its text.
func NewForeignSessionRejection(sessionID uint64) *Rejection {
	failure := NewRejection(
		meridianv1.Status_STATUS_PERMISSION_DENIED,
		"session %016x was opened by another identity",
		sessionID,
	)
	failure.Reason = meridianv1.ErrorReason_ERROR_REASON_FOREIGN_SESSION
	return failure
}

// NewLongTTLRejection has a message that clients of release 0.6.0 recognize by its text.
func NewLongTTLRejection(ttlMilliseconds, maxTTLMilliseconds uint32, namespace string) *Rejection {
	failure := NewRejection(
		meridianv1.Status_STATUS_INVALID_ARGUMENT,
		"session TTL (%s) exceeds the delegation duration (%s) of namespace %s",
		clock.FromMilliseconds(ttlMilliseconds),
		clock.FromMilliseconds(maxTTLMilliseconds),
		namespace,
	)
	failure.Reason, failure.MaxTTLMilliseconds = meridianv1.ErrorReason_ERROR_REASON_TTL_TOO_LONG, maxTTLMilliseconds
	return failure
}

// NewMaxTTLRejection is NewLongTTLRejection for a namespace with its own maximum TTL.
func NewMaxTTLRejection(ttlMilliseconds uint32, namespace *meridianv1.Namespace) *Rejection {
	failure := NewRejection(
		meridianv1.Status_STATUS_INVALID_ARGUMENT,
		"session TTL (%s) exceeds the maximum TTL (%s) of namespace %s",
		clock.FromMilliseconds(ttlMilliseconds),
		clock.FromMilliseconds(namespace.MaxTtlMs),
		namespace.Name,
	)
	failure.Reason, failure.MaxTTLMilliseconds = meridianv1.ErrorReason_ERROR_REASON_TTL_TOO_LONG, namespace.MaxTtlMs
	return failure
}
