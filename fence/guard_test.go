package fence_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/internal/testutil/fencetest"
)

var _ fence.Grant = (*client.Grant)(nil)

func TestGuardFollowsTheRuleInEveryMode(t *testing.T) {
	var guard fence.Guard
	fencetest.CheckAllOrders(t, 4, guard.AdvanceClaim)
	fencetest.CheckHistories(t, 2000, guard.AdvanceClaim)
	for _, claim := range fencetest.InvalidClaims {
		require.ErrorIs(t, guard.AdvanceClaim("lock", claim), fence.ErrInvalidArgument, claim)
	}
	require.NoError(t, guard.AdvanceClaim("lock", fence.Claim{Token: 1, Permits: client.MaxPermits, Slot: client.MaxPermits - 1}))
}

func TestGuardSerializesOnlyConflictingClaims(t *testing.T) {
	for _, pair := range fencetest.ListPairs() {
		synctest.Test(t, func(t *testing.T) {
			var guard fence.Guard
			resume, results := make(chan error), make(chan error, 2)
			go func() { results <- guard.DoWithClaim("lock", pair.Earlier, func() error { return <-resume }) }()
			synctest.Wait()
			go func() { results <- guard.AdvanceClaim("lock", pair.Later) }()
			synctest.Wait()
			require.Equal(t, pair.IsConflict, len(results) == 0, pair)
			if pair.IsConflict {
				require.ErrorIs(t, guard.AdvanceClaim("lock", pair.Earlier), fence.ErrStaleToken, "a waiting successor must not starve")
			}
			close(resume)
			require.NoError(t, <-results)
			require.NoError(t, <-results)
		})
	}
}

// startBlockedOperation returns the context of an operation that ignores it, and returns when t ends.
func startBlockedOperation(t *testing.T, guard *fence.Guard, claim fence.Claim) context.Context {
	started := make(chan context.Context)
	go func() {
		_ = guard.DoContext(context.WithoutCancel(t.Context()), "lock", claim, func(ctx context.Context) error {
			started <- ctx
			<-t.Context().Done()
			return nil
		})
	}()
	return <-started
}

// advanceWithTimeout returns context.DeadlineExceeded if claim has to wait.
func advanceWithTimeout(t *testing.T, guard *fence.Guard, claim fence.Claim) error {
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	return guard.DoContext(ctx, "lock", claim, func(context.Context) error { return nil })
}

func TestSuccessorCancelsAndAwaitsOnlyConflictingOperations(t *testing.T) {
	for _, pair := range fencetest.ListPairs() {
		synctest.Test(t, func(t *testing.T) {
			var guard fence.Guard
			running := startBlockedOperation(t, &guard, pair.Earlier)
			_ = advanceWithTimeout(t, &guard, pair.Earlier)
			require.NoError(t, running.Err(), "a holder must not cancel its own operation")
			if err := advanceWithTimeout(t, &guard, pair.Later); pair.IsConflict {
				require.ErrorIs(t, err, context.DeadlineExceeded, pair)
				require.ErrorIs(t, context.Cause(running), fence.ErrStaleToken, pair)
			} else {
				require.NoError(t, err, pair)
				require.NoError(t, running.Err(), pair)
			}
		})
	}
}

func TestSuccessorOfOneSlotCancelsNoOtherSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var guard fence.Guard
		valid := startBlockedOperation(t, &guard, fence.Claim{Token: 1, Permits: 2})
		stale := startBlockedOperation(t, &guard, fence.Claim{Token: 2, Permits: 2, Slot: 1})
		require.ErrorIs(t, advanceWithTimeout(t, &guard, fence.Claim{Token: 3, Permits: 2, Slot: 1}), context.DeadlineExceeded)
		require.NoError(t, valid.Err())
		require.Error(t, stale.Err())
	})
}
