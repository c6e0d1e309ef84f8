// Package servicefence fences the state of one server process, also across its restarts.
// Packages httpfence and grpcfence apply it to requests.
package servicefence

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
)

// maxValidatedCount bounds the memory for validated grants. A grant that is evicted is validated again.
const maxValidatedCount = 1 << 18

// ErrNotValidated reports that the cluster could not say whether a grant is held. The operation has not run,
// and can be retried.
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
// Only one process at a time may serve the state, and it must use one Guard. A Guard is safe for concurrent use.
type Guard struct {
	cluster Cluster
	marks   fence.Guard

	mutex     sync.RWMutex
	validated map[grantKey]struct{}
}

type grantKey struct {
	lock  string
	claim fence.Claim
}

// NewGuard returns a Guard that validates grants with cluster, normally a *client.Client.
func NewGuard(cluster Cluster) *Guard {
	return &Guard{cluster: cluster, validated: map[grantKey]struct{}{}}
}

// Do runs operation as fence.Guard.DoContext does. It returns fence.ErrStaleToken also if the grant
// had ended before its first operation in this process, and ErrNotValidated if the cluster gave no answer.
func (g *Guard) Do(ctx context.Context, lock string, claim fence.Claim, operation func(context.Context) error) error {
	key := grantKey{lock, claim}
	if !g.isValidated(key) {
		if err := g.validateGrant(ctx, lock, claim); err != nil {
			return err
		}
		g.recordValidation(key)
	}
	return g.marks.DoContext(ctx, lock, claim, operation)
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

func (g *Guard) isValidated(key grantKey) bool {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	_, exists := g.validated[key]
	return exists
}

// recordValidation evicts an arbitrary grant if the set is full.
func (g *Guard) recordValidation(key grantKey) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.validated) >= maxValidatedCount {
		for evicted := range g.validated {
			delete(g.validated, evicted)
			break
		}
	}
	key.lock = strings.Clone(key.lock) // It can be part of a large request.
	g.validated[key] = struct{}{}
}
