// Package fence lets a resource reject the operations of a stale lock holder.
//
// A holder can pause after it checks its grant, and resume after the lock has
// been granted again. So the resource keeps a high-water mark for each lock, the
// highest fencing token that it has seen, and rejects lower tokens atomically with
// the operation. Guard does that in memory, package pgfence in PostgreSQL, and
// package redisfence in Redis and Valkey.
//
// A stale holder is rejected only once its successor has reached the resource, so
// a new holder must advance the mark before its first read.
package fence

import (
	"errors"
	"fmt"
	"sync"
)

var (
	// ErrStaleToken reports that a later holder has reached the resource. It is
	// final: the caller has lost the lock, and must not retry with the same token.
	ErrStaleToken = errors.New("stale fencing token")
	// ErrInvalidArgument reports an empty lock name, a token that is not positive, or a
	// transaction that cannot be fenced.
	ErrInvalidArgument = errors.New("invalid fencing argument")
)

// CompareToken returns nil if a resource whose high-water mark for lock is mark
// (0 if it has none) must accept token. Use it to fence another kind of store:
// call it, save token as the mark and run the operation, all atomically.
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

// Guard fences a resource that lives in this process's memory. It keeps one mark
// per lock until the process exits, so it cannot fence state that survives a restart.
//
// The zero value is ready for concurrent use. It must not be copied after first use.
type Guard struct {
	marks sync.Map // lock name -> *highWaterMark
}

type highWaterMark struct {
	mutex sync.Mutex
	token int64
}

// Do raises the mark of lock to token, runs operation and returns its error. If
// token is below the mark, it returns ErrStaleToken instead. The mark stays raised
// if operation fails.
//
// Operations on one lock run one at a time, so operation must not call the Guard
// with the same lock. Operations on different locks run concurrently.
func (g *Guard) Do(lock string, token int64, operation func() error) error {
	if err := CompareToken(lock, token, 0); err != nil {
		return err
	}
	value, exists := g.marks.Load(lock)
	if !exists {
		value, _ = g.marks.LoadOrStore(lock, &highWaterMark{})
	}
	mark := value.(*highWaterMark)
	mark.mutex.Lock()
	defer mark.mutex.Unlock()
	if err := CompareToken(lock, token, mark.token); err != nil {
		return err
	}
	mark.token = token
	return operation()
}

// Advance raises the mark of lock to token, or returns ErrStaleToken. Once it has
// returned nil, no operation with a lower token is running or will run.
func (g *Guard) Advance(lock string, token int64) error {
	return g.Do(lock, token, func() error { return nil })
}
