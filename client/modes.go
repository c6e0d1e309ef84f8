package client

import (
	"context"
	"fmt"
	"slices"

	"github.com/cinderholt/meridian/internal/protocol"
)

// MaxPermits is the highest number of permits of one lock.
const MaxPermits = protocol.MaxPermits

// WithShared makes an acquisition share its locks with the others that have this option, and with no other.
// It waits behind every earlier waiter, so a session that holds a lock can block itself by acquiring it again.
// It excludes WithValue and WithPermits. ValidateToken takes it as the mode that the grant must have.
func WithShared() CallOption {
	return func(options callOptions) callOptions {
		options.isShared = true
		return options
	}
}

// WithPermits makes an acquisition of one lock take one of its permitCount permits, from 1 to MaxPermits.
// It fails with ErrFailedPrecondition while a holder or waiter of the lock has another permitCount.
// It excludes WithValue. ValidateToken takes it as the mode that the grant must have.
func WithPermits(permitCount int) CallOption {
	return func(options callOptions) callOptions {
		options.isPermit, options.permitCount = true, permitCount
		return options
	}
}

// AcquireShared is Acquire with WithShared.
func (s *Session) AcquireShared(ctx context.Context, path string, options ...CallOption) (*Grant, error) {
	return s.Acquire(ctx, path, appendOption(options, WithShared())...)
}

// AcquirePermit is Acquire with WithPermits.
func (s *Session) AcquirePermit(ctx context.Context, path string, permitCount int, options ...CallOption) (*Grant, error) {
	return s.Acquire(ctx, path, appendOption(options, WithPermits(permitCount))...)
}

// Shared reports whether the grant was acquired with WithShared.
func (g *Grant) Shared() bool { return g.acquisition.Mode.IsShared() }

// Permits returns the argument of WithPermits, or 0 if the grant is no permit.
func (g *Grant) Permits() int { return int(g.acquisition.Mode.GetPermitCount()) }

// Slot returns the slot of a permit, from 0 to Permits() - 1, which no other valid grant of the lock has. Otherwise it returns 0.
func (g *Grant) Slot() int { return g.acquisition.Slot() }

// appendOption leaves the caller's array unchanged.
func appendOption(options []CallOption, option CallOption) []CallOption {
	return append(slices.Clip(options), option)
}

// getMode returns the mode of a call for lockCount locks.
func (o callOptions) getMode(lockCount int) (protocol.Mode, error) {
	if o.isPermit && (o.permitCount < 1 || o.permitCount > MaxPermits) {
		return 0, fmt.Errorf("%w: the number of permits (%d) must be from 1 to %d", ErrInvalidArgument, o.permitCount, MaxPermits)
	}
	if err := protocol.ValidateMode(o.isShared, uint32(o.permitCount), lockCount, len(o.value)); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrInvalidArgument, err)
	}
	return protocol.NewMode(o.isShared, uint32(o.permitCount)), nil
}
