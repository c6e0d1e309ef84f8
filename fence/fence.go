// Package fence lets a resource reject the operations of a stale lock holder.
//
// A holder can pause after it checks its grant, and resume after the lock has
// been granted again. So the resource keeps a high-water mark for each lock, the
// highest fencing token that it has seen, and rejects lower tokens atomically with
// the operation. Guard does that in memory, and the packages below this one
// in services and data stores.
//
// A stale holder is rejected only once its successor has reached the resource, so
// a new holder must advance the mark before its first read.
//
// The calls that take a token are for exclusive grants. Those that take a Claim also
// fence shared grants and permits.
package fence

import (
	"errors"
	"fmt"
)

var (
	// ErrStaleToken reports that a later holder has reached the resource. It is
	// final: the caller has lost the lock, and must not retry with the same token.
	ErrStaleToken = errors.New("stale fencing token")
	// ErrInvalidArgument reports an empty lock name, a token that is not positive, an impossible
	// mode, a bad header, or a transaction that cannot be fenced.
	ErrInvalidArgument = errors.New("invalid fencing argument")
)

// CompareToken returns nil if a resource whose high-water mark for lock is mark
// (0 if it has none) must accept token. Use it to fence another kind of store:
// call it, save token as the mark and run the operation, all atomically. Marks does that for every mode.
func CompareToken(lock string, token, mark int64) error {
	switch {
	case lock == "":
		return fmt.Errorf("%w: lock must not be empty", ErrInvalidArgument)
	case token <= 0:
		return fmt.Errorf("%w: token (%d) for lock %q must be positive", ErrInvalidArgument, token, lock)
	case token < mark:
		return fmt.Errorf("%w: token %d for lock %q is below the high-water mark %d", ErrStaleToken, token, lock, mark)
	}
	return nil
}
