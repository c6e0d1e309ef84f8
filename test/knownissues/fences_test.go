package knownissues

import (
	"context"
	"database/sql"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/fence/mysqlfence"
	"github.com/cinderholt/meridian/fence/pgfence"
	"github.com/cinderholt/meridian/fence/redisfence"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
	"github.com/cinderholt/meridian/internal/testutil/mysqltest"
	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
	"github.com/cinderholt/meridian/internal/testutil/valkeytest"
)

const fencedLock = "us-east/book"

func TestRestoredStoreAdmitsNoStaleHolder(t *testing.T) {
	t.Parallel()
	store, locks := valkeytest.StartForTest(t, "--enable-debug-command", "yes"), []string{fencedLock}
	require.NoError(t, redisfence.Advance(t.Context(), store, locks, 1))
	require.NoError(t, store.Save(t.Context()).Err())
	require.NoError(t, redisfence.Advance(t.Context(), store, locks, 2))
	require.NoError(t, store.Do(t.Context(), "DEBUG", "RELOAD", "NOSAVE").Err())
	err := redisfence.Advance(t.Context(), store, locks, 1)
	knownissuetest.ExpectFailure(t, knownissuetest.Check(err != nil, "the restored snapshot has accepted the stale token"), "accepted the stale token")
}

// The second server stands for the promoted replica. The first has received none of its commits, so the failback leaves it unchanged.
func TestFailbackToALaggingMySQLPrimaryAdmitsNoStaleHolder(t *testing.T) {
	t.Parallel()
	formerPrimary, promoted := mysqltest.Open(t, mysqltest.StartForTest(t)), mysqltest.Open(t, mysqltest.StartForTest(t))
	for _, database := range []*sql.DB{formerPrimary, promoted} {
		require.NoError(t, mysqlfence.CreateTable(t.Context(), database))
		require.NoError(t, mysqlfence.Advance(t.Context(), database, fencedLock, 1))
	}
	require.NoError(t, mysqlfence.Advance(t.Context(), promoted, fencedLock, 2))
	require.NoError(t, mysqlfence.Advance(t.Context(), promoted, fencedLock, 3))
	err := mysqlfence.Advance(t.Context(), formerPrimary, fencedLock, 2)
	knownissuetest.ExpectFailure(t, knownissuetest.Check(err != nil, "the former primary has accepted the stale token"), "accepted the stale token")
}

func connectDatabase(t *testing.T, url string) *pgx.Conn {
	connection, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close(context.WithoutCancel(t.Context())) })
	return connection
}

// The holder sends nothing after its checks. idleTimeout is the fence's default.
func TestPausedHolderBlocksADatabaseForOneTimeout(t *testing.T) {
	t.Parallel()
	const idleTimeout, transactionCount = 10 * time.Second, 3
	url := postgrestest.StartForTest(t).URL
	successor := connectDatabase(t, url)
	require.NoError(t, pgfence.CreateTable(t.Context(), successor))
	var checks errgroup.Group
	startTime := time.Now()
	for range transactionCount {
		tx, err := connectDatabase(t, url).Begin(t.Context())
		require.NoError(t, err)
		checks.Go(func() error { return pgfence.Check(t.Context(), tx, fencedLock, 1) })
	}
	require.NoError(t, checks.Wait())
	require.NoError(t, pgfence.Advance(t.Context(), successor, fencedLock, 2))
	duration := time.Since(startTime)
	failure := knownissuetest.Check(duration < 2*idleTimeout, "the paused holder had the mark for %d idle timeouts", int(duration/idleTimeout))
	knownissuetest.ExpectFailure(t, failure, "for [3-9] idle timeouts")
}

func TestPausedReaderOnAUnixSocketBlocksNoSuccessor(t *testing.T) {
	t.Parallel()
	url := postgrestest.StartForTest(t).URL
	successor, holder := connectDatabase(t, url), connectDatabase(t, url+"&tcp_user_timeout=100")
	require.NoError(t, pgfence.CreateTable(t.Context(), successor))
	tx, err := holder.Begin(t.Context())
	require.NoError(t, err)
	require.NoError(t, pgfence.Check(t.Context(), tx, fencedLock, 1))
	holder.PgConn().Frontend().SendQuery(&pgproto3.Query{String: "SELECT repeat('x', 1000) FROM generate_series(1, 100000)"})
	require.NoError(t, holder.PgConn().Frontend().Flush())

	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	knownissuetest.ExpectFailure(t, pgfence.Advance(ctx, successor, fencedLock, 2), "deadline exceeded")
}
