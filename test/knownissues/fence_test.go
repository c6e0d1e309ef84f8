package knownissues

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence/pgfence"
	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
)

// connectFenceHolder returns a connection as the role "holder", which has a mark, in a database that also has the role "analyst".
func connectFenceHolder(t *testing.T) *pgx.Conn {
	ctx := t.Context()
	connection, err := pgx.Connect(ctx, postgrestest.StartForTest(t).URL)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(context.Background()) })
	_, err = connection.Exec(ctx, "CREATE ROLE holder; CREATE ROLE analyst; CREATE SCHEMA AUTHORIZATION holder; CREATE SCHEMA AUTHORIZATION analyst; SET ROLE holder")
	require.NoError(t, err)
	require.NoError(t, pgfence.CreateTable(ctx, connection))
	require.NoError(t, pgfence.Advance(ctx, connection, "orders/book", 5))
	return connection
}

func TestFenceWaitsForNoLockOnAForeignTable(t *testing.T) {
	t.Parallel()
	ctx, connection := t.Context(), connectFenceHolder(t)
	analyst, err := pgx.ConnectConfig(ctx, connection.Config())
	require.NoError(t, err)
	defer analyst.Close(ctx)
	_, err = analyst.Exec(ctx, "SET ROLE analyst; CREATE TABLE meridian_fence (lock_name text PRIMARY KEY, token bigint)")
	require.NoError(t, err)
	require.NoError(t, pgfence.Advance(ctx, connection, "orders/book", 6))
	_, err = analyst.Exec(ctx, "BEGIN; LOCK TABLE meridian_fence")
	require.NoError(t, err)
	_, err = connection.Exec(ctx, "SET lock_timeout = '1s'")
	require.NoError(t, err)
	if err = pgfence.Advance(ctx, connection, "orders/book", 7); err != nil {
		require.ErrorContains(t, err, "lock timeout")
	}
	expectFailure(t, err == nil, "the holder's write passes the fence")
}

func TestFenceIgnoresTheTableOfARoleWithoutRights(t *testing.T) {
	t.Parallel()
	ctx, connection := t.Context(), connectFenceHolder(t)
	isAccepted := true
	for _, statement := range []string{
		"INSERT INTO meridian_fence VALUES ('report', 1)",
		"GRANT ALL ON meridian_fence TO PUBLIC; GRANT USAGE ON SCHEMA analyst TO PUBLIC",
	} {
		_, err := connection.Exec(ctx, `SET ROLE analyst; DROP TABLE IF EXISTS meridian_fence;
			CREATE TABLE meridian_fence (lock_name text PRIMARY KEY, token bigint);`+statement+"; SET ROLE holder")
		require.NoError(t, err)
		if err = pgfence.Advance(ctx, connection, "orders/book", 6); err != nil {
			require.ErrorContains(t, err, "analyst.meridian_fence")
			isAccepted = false
		}
	}
	expectFailure(t, isAccepted, "the holder's write passes the fence")
}
