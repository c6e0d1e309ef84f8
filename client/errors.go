package client

import (
	"fmt"

	"github.com/cinderholt/meridian/internal/client/clientcore"
	"github.com/cinderholt/meridian/internal/protocol"
)

// Errors to test for with errors.Is.
var (
	// ErrLocked reports that TryAcquire found a lock taken. A grant that the
	// caller has lost keeps its lock taken until the server expires it.
	ErrLocked = clientcore.ErrLocked
	// ErrLockLost reports that a grant ended without a release. Loss is final.
	ErrLockLost = clientcore.ErrLockLost
	// ErrNotHeld reports that a lock is not held under the given token.
	ErrNotHeld = clientcore.ErrNotHeld
	// ErrUnavailable reports that no gateway, or no owner of the namespace, is reachable.
	ErrUnavailable = clientcore.ErrUnavailable
	// ErrResourceExhausted reports overload, or a limit that was reached.
	ErrResourceExhausted = clientcore.ErrResourceExhausted
	// ErrInvalidArgument reports a bad name, value, TTL or configuration.
	ErrInvalidArgument = clientcore.ErrInvalidArgument
	// ErrNotFound reports an unknown namespace, group or node.
	ErrNotFound = clientcore.ErrNotFound
	// ErrAlreadyExists reports that the name to create is in use.
	ErrAlreadyExists = clientcore.ErrAlreadyExists
	// ErrPermissionDenied reports that the client's identity lacks a right.
	ErrPermissionDenied = clientcore.ErrPermissionDenied
	// ErrFailedPrecondition reports that the current state does not allow the call.
	ErrFailedPrecondition = clientcore.ErrFailedPrecondition
	// ErrClosed reports that the session or the client is closed.
	ErrClosed = clientcore.ErrClosed
)

// StatusError is a server's rejection. It wraps one of the errors above and has
// the server's Message and suggested RetryAfter delay.
type StatusError = clientcore.StatusError

func splitPath(path string) (namespace, name string, err error) {
	namespace, name, err = protocol.SplitPath(path)
	if err != nil {
		return "", "", fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return namespace, name, nil
}
