package redisfence_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/redisfence"
	"github.com/cinderholt/meridian/internal/testutil/valkeytest"
)

func BenchmarkAdvanceClaim(b *testing.B) {
	client := valkeytest.StartForTest(b)
	for _, claim := range []fence.Claim{{Token: 1}, {Token: 1, Shared: true}, {Token: 1, Permits: 4}, {Token: 1, Permits: 10_000, Slot: 9999}} {
		lock := fmt.Sprintf("shared=%t,permits=%d", claim.Shared, claim.Permits)
		b.Run(lock, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, redisfence.AdvanceClaim(b.Context(), client, []string{lock}, claim))
			}
		})
	}
}
