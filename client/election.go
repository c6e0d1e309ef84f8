package client

import (
	"bytes"
	"context"
	"fmt"

	"github.com/cinderholt/meridian/internal/client/clientcore"
)

// Leadership is a won election: a lock with a value. Its token is the term.
type Leadership struct {
	*Grant
}

// Campaign waits until the session leads the election at path, or ctx ends.
// Observers see value, typically the leader's address.
func (s *Session) Campaign(ctx context.Context, path string, value []byte, options ...CallOption) (*Leadership, error) {
	if merged := mergeCallOptions(options); merged.isShared || merged.isPermit {
		return nil, fmt.Errorf("%w: a campaign is exclusive, so it takes neither WithShared nor WithPermits", ErrInvalidArgument)
	}
	grant, err := s.Acquire(ctx, path, appendOption(options, WithValue(value))...)
	if err != nil {
		return nil, err
	}
	return &Leadership{grant}, nil
}

// Proclaim replaces the leader's value and keeps the term. Concurrent calls take
// effect in the order in which they were made.
func (l *Leadership) Proclaim(ctx context.Context, value []byte) error {
	proclamation := &clientcore.Proclamation{Value: bytes.Clone(value)}
	return l.client.awaitCall(ctx, func(done clientcore.Handler) { l.acquisition.Proclaim(proclamation, done) }, proclamation.Cancel)
}

// Resign hands leadership to the next candidate, if there is one. It is Release.
func (l *Leadership) Resign(ctx context.Context) error { return l.Release(ctx) }

// ResignTo hands leadership to the first candidate whose session has label.
//
// If there is no such candidate, it fails with ErrFailedPrecondition and the
// caller still leads. If the candidate withdraws during the call, leadership
// passes to the next one and the error is the same; Valid distinguishes the two.
func (l *Leadership) ResignTo(ctx context.Context, label string) error {
	if label == "" {
		return fmt.Errorf("%w: the successor's label must not be empty", ErrInvalidArgument)
	}
	if l.Valid() {
		if err := l.checkCandidate(ctx, label); err != nil {
			return err
		}
	}
	return l.releaseTo(ctx, label)
}

func (l *Leadership) checkCandidate(ctx context.Context, label string) error {
	namespace, name := l.acquisition.Namespace, l.acquisition.Name
	for waiter, err := range l.client.listWaiters(ctx, namespace, name, label, nil) {
		if err != nil {
			return fmt.Errorf("list the candidates of %s/%s: %w", namespace, name, err)
		}
		if waiter.Name == name && waiter.Label == label {
			return nil
		}
	}
	return fmt.Errorf("%w: %s/%s has no candidate with label %q", ErrFailedPrecondition, namespace, name, label)
}
