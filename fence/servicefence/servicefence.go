// Package servicefence fences the state of one server process, also across its restarts.
// Packages httpfence and grpcfence apply it to requests.
package servicefence

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
)

// ErrNotValidated reports that the cluster could not say whether a grant is held, or that the guard has lost its
// lock file. The operation has not run, and can be retried.
var ErrNotValidated = errors.New("the grant could not be validated")

// Cluster has the methods of *client.Client that a Guard needs.
type Cluster interface {
	ValidateToken(ctx context.Context, path string, token int64, options ...client.CallOption) (time.Duration, error)
	ValidatePermit(ctx context.Context, path string, token int64, permitCount int, options ...client.CallOption) (int, time.Duration, error)
}

// Guard is a fence.Guard that asks the cluster about each grant before its first operation.
//
// The marks of an earlier process are lost. But if a grant was held after that process had exited, then the
// process accepted no later conflicting grant, so its marks would not reject this one either. One validation
// for each lock would not be enough: a valid permit says nothing about the other slots.
//
// That holds only if one process at a time serves the state, with one Guard. A Guard is safe for concurrent use.
type Guard struct {
	cluster  Cluster
	fileLock *fileLock
	cache    lockCache
}

// OpenGuard returns a Guard that validates grants with cluster, normally a *client.Client. It creates and locks
// the file lockFilePath until the process exits, and returns ErrStateInUse if another Guard has it.
// Every process that can serve the state must use the same file, so keep it beside the state.
func OpenGuard(cluster Cluster, lockFilePath string) (guard *Guard, err error) {
	guard = NewGuardWithoutLockFile(cluster)
	if guard.fileLock, err = acquireFileLock(lockFilePath); err != nil {
		return nil, fmt.Errorf("lock lockFilePath (%q): %w", lockFilePath, err)
	}
	return guard, nil
}

// NewGuardWithoutLockFile is OpenGuard for state that no other process can serve meanwhile, such as this
// process's memory. Beside a second process on the same state, it accepts stale holders.
func NewGuardWithoutLockFile(cluster Cluster) *Guard {
	return &Guard{cluster: cluster, cache: lockCache{locks: map[string]*lockState{}, validated: map[grantKey]struct{}{}}}
}

// Do runs operation as fence.Guard.DoContext does. It returns fence.ErrStaleToken also if the grant
// had ended before its first operation in this process, and ErrNotValidated if the cluster gave no answer.
func (g *Guard) Do(ctx context.Context, lock string, claim fence.Claim, operation func(context.Context) error) error {
	state, isValidated := g.cache.pinLock(lock, claim)
	defer g.cache.unpinLock(state)
	if !isValidated {
		if err := g.validateGrant(ctx, lock, claim); err != nil {
			return err
		}
		g.cache.recordValidation(state, claim)
	}
	return state.marks.DoContext(ctx, state.name, claim, func(ctx context.Context) error {
		if err := g.fileLock.checkIdentity(); err != nil {
			return err
		}
		return operation(ctx)
	})
}

func (g *Guard) validateGrant(ctx context.Context, lock string, claim fence.Claim) error {
	err := claim.Validate(lock)
	slot := 0
	switch {
	case err != nil:
		return err
	case claim.Permits > 0:
		slot, _, err = g.cluster.ValidatePermit(ctx, lock, claim.Token, claim.Permits)
	case claim.Shared:
		_, err = g.cluster.ValidateToken(ctx, lock, claim.Token, client.WithShared())
	default:
		_, err = g.cluster.ValidateToken(ctx, lock, claim.Token)
	}
	switch {
	case errors.Is(err, client.ErrNotHeld):
		return fmt.Errorf("%w: lock %q is not held under token %d in this mode: %w", fence.ErrStaleToken, lock, claim.Token, err)
	case errors.Is(err, client.ErrInvalidArgument):
		return fmt.Errorf("%w: %w", fence.ErrInvalidArgument, err)
	case err != nil:
		return fmt.Errorf("%w: token %d for lock %q: %w", ErrNotValidated, claim.Token, lock, err)
	case slot != claim.Slot:
		return fmt.Errorf("%w: token %d for lock %q has the slot %d, not %d", fence.ErrInvalidArgument, claim.Token, lock, slot, claim.Slot)
	}
	return nil
}
