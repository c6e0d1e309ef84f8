package pgfence_test

import (
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/pgfence"
	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
)

// BenchmarkCheckClaim times a transaction that has only the check, without a wait for the disk.
func BenchmarkCheckClaim(b *testing.B) {
	ctx := b.Context()
	connection, err := pgx.Connect(ctx, postgrestest.StartForTest(b).URL)
	require.NoError(b, err)
	defer connection.Close(ctx)
	_, err = connection.Exec(ctx, pgfence.Schema)
	require.NoError(b, err)
	for _, claim := range []fence.Claim{{Token: 1}, {Token: 1, Shared: true}, {Token: 1, Permits: 10_000, Slot: 9999}} {
		lock := fmt.Sprintf("shared=%t,permits=%d", claim.Shared, claim.Permits)
		b.Run(lock, func(b *testing.B) {
			for b.Loop() {
				require.NoError(b, pgx.BeginFunc(ctx, connection, func(tx pgx.Tx) error {
					require.NoError(b, pgfence.CheckClaim(ctx, tx, lock, claim))
					_, err := tx.Exec(ctx, "SET LOCAL synchronous_commit = off")
					return err
				}))
			}
		})
	}
}
