package servicefence

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/internal/testutil/fencetest"
)

var _ Cluster = (*client.Client)(nil)

func advanceClaim(t *testing.T, guard *Guard, claim fence.Claim) error {
	return guard.Do(t.Context(), "ns/lock", claim, func(context.Context) error { return nil })
}

// Before the restart, token 7 replaced token 6 in slot 1, while token 5 kept slot 0.
func TestValidPermitAdmitsNoStaleOneAfterARestart(t *testing.T) {
	slots := map[int64]int{5: 0, 7: 1}
	guard := NewGuardWithoutLockFile(fencetest.Cluster(func(token int64) (int, error) {
		if slot, isHeld := slots[token]; isHeld {
			return slot, nil
		}
		return 0, client.ErrNotHeld
	}))
	require.NoError(t, advanceClaim(t, guard, fence.Claim{Token: 5, Permits: 2}))
	require.ErrorIs(t, advanceClaim(t, guard, fence.Claim{Token: 6, Permits: 2, Slot: 1}), fence.ErrStaleToken)

	// Neither a token that was never granted nor a wrong slot may raise a mark.
	require.ErrorIs(t, advanceClaim(t, guard, fence.Claim{Token: 99}), fence.ErrStaleToken)
	require.ErrorIs(t, advanceClaim(t, guard, fence.Claim{Token: 7, Permits: 2}), fence.ErrInvalidArgument)
	require.NoError(t, advanceClaim(t, guard, fence.Claim{Token: 5, Permits: 2}))
	require.NoError(t, advanceClaim(t, guard, fence.Claim{Token: 7, Permits: 2, Slot: 1}))
}

func TestOnlyNewGrantsNeedTheCluster(t *testing.T) {
	var clusterErr error
	guard := NewGuardWithoutLockFile(fencetest.Cluster(func(int64) (int, error) { return 0, clusterErr }))
	require.NoError(t, advanceClaim(t, guard, fence.Claim{Token: 1}))

	clusterErr = client.ErrUnavailable
	require.NoError(t, advanceClaim(t, guard, fence.Claim{Token: 1}))
	require.ErrorIs(t, advanceClaim(t, guard, fence.Claim{Token: 2}), ErrNotValidated)
	for _, claim := range fencetest.InvalidClaims {
		require.ErrorIs(t, advanceClaim(t, guard, claim), fence.ErrInvalidArgument, claim)
	}

	clusterErr = nil
	require.NoError(t, advanceClaim(t, guard, fence.Claim{Token: 2}))
	require.ErrorIs(t, advanceClaim(t, guard, fence.Claim{Token: 1}), fence.ErrStaleToken)
}

func TestValidatedGrantsAreBounded(t *testing.T) {
	guard := NewGuardWithoutLockFile(fencetest.AcceptAll)
	for token := range int64(maxValidatedCount + 10) {
		require.NoError(t, advanceClaim(t, guard, fence.Claim{Token: token + 1}))
	}
	require.Len(t, guard.cache.validated, maxValidatedCount)
}
