package fence_test

import (
	"testing"
	"testing/synctest"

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
