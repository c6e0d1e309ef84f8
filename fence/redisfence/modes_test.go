package redisfence_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/redisfence"
	"github.com/cinderholt/meridian/internal/testutil/fencetest"
)

func (f fixture) advanceClaim(lock string, claim fence.Claim) error {
	return redisfence.AdvanceClaim(f.Context(), f.client, []string{lock}, claim)
}

func TestScriptFollowsTheRuleInEveryMode(t *testing.T) {
	f := startFixture(t)
	fencetest.CheckAllOrders(t, 3, f.advanceClaim)
	fencetest.CheckHistories(t, 300, f.advanceClaim)
	for _, claim := range fencetest.InvalidClaims {
		require.ErrorIs(t, f.advanceClaim("lock", claim), fence.ErrInvalidArgument, claim)
	}
}

func TestSlotsBetweenUsedOnesHaveNoMark(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.advanceClaim("lock", fence.Claim{Token: realToken}))
	require.NoError(t, f.advanceClaim("lock", fence.Claim{Token: realToken + 9, Permits: 10_000, Slot: 9999}))
	require.ErrorIs(t, f.advanceClaim("lock", fence.Claim{Token: realToken + 8, Permits: 10_000, Slot: 9999}), fence.ErrStaleToken)
	require.ErrorIs(t, f.advanceClaim("lock", fence.Claim{Token: realToken - 1, Permits: 10_000, Slot: 9998}), fence.ErrStaleToken)
	require.NoError(t, f.advanceClaim("lock", fence.Claim{Token: realToken + 1, Permits: 10_000, Slot: 9998}))
}
