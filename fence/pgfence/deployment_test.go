package pgfence_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/pgfence"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
)

// runStatements returns the new connection on which statements ran.
func (f fixture) runStatements(statements ...string) *pgx.Conn {
	connection := f.openConnection()
	for _, statement := range statements {
		_, err := connection.Exec(f.Context(), statement)
		require.NoError(f, err)
	}
	return connection
}

func (f fixture) advanceMark(connection *pgx.Conn, token int64) error {
	return pgfence.Advance(f.Context(), connection, f.Name(), token)
}

func (f fixture) requireMark(connection *pgx.Conn, expected int64) {
	f.Helper()
	require.ErrorIs(f, f.advanceMark(connection, expected-1), fence.ErrStaleToken)
	require.NoError(f, f.advanceMark(connection, expected))
}

func (f fixture) waitForRow(query string) {
	connection := f.openConnection()
	polltest.WaitUntil(f, time.Minute, func() bool {
		result, err := connection.Exec(f.Context(), query)
		require.NoError(f, err)
		return result.RowsAffected() > 0
	})
}

func TestHolderNeedsNoProceduralLanguage(t *testing.T) {
	t.Parallel()
	f := fixture{T: t, url: postgrestest.StartForTest(t).URL}
	worker := f.runStatements(pgfence.Schema, "CREATE ROLE worker", "GRANT SELECT, INSERT, UPDATE ON meridian.meridian_fence TO worker",
		"REVOKE USAGE ON LANGUAGE plpgsql FROM PUBLIC", "SET ROLE worker")
	require.NoError(t, f.advanceMark(worker, 5))
	err := pgx.BeginFunc(t.Context(), worker, func(tx pgx.Tx) error { return pgfence.Check(t.Context(), tx, t.Name(), 4) })
	require.ErrorIs(t, err, fence.ErrStaleToken)
	f.requireMark(worker, 5) // The rejection has not closed the connection.
}

func TestAdvanceWaitsForSynchronousStandby(t *testing.T) {
	t.Parallel()
	primary := postgrestest.StartForTest(t)
	f := fixture{T: t, url: primary.URL}
	f.runStatements(pgfence.Schema)
	standby := postgrestest.RunForTest(t, func(ctx context.Context) (*postgrestest.Server, error) {
		return primary.StartStandby(ctx, "recovery_min_apply_delay=300ms")
	})
	f.runStatements("ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()")
	f.waitForRow("SELECT FROM pg_stat_replication WHERE sync_state = 'sync'")
	f.runStatements("CHECKPOINT") // The checkpointer is the process that enables the wait.

	t.Run("standby has the mark", func(t *testing.T) {
		f := fixture{T: t, url: primary.URL}
		reader := fixture{T: t, url: standby.URL}.openConnection()
		for index, setting := range []string{"on", "off"} {
			require.NoError(t, f.advanceMark(f.runStatements("SET synchronous_commit = "+setting), int64(index+1)))
			var mark int
			require.NoError(t, reader.QueryRow(t.Context(), "SELECT token FROM meridian.meridian_fence").Scan(&mark))
			require.Equal(t, index+1, mark)
		}
	})
	require.NoError(t, standby.Close())
	t.Run("canceled wait is an error", func(t *testing.T) {
		f := fixture{T: t, url: primary.URL}
		connection, result := f.runStatements("SET client_min_messages = error"), make(chan error, 1)
		// The second call finds its own mark, which is still not replicated.
		for range 2 {
			go func() { result <- f.advanceMark(connection, 1) }()
			f.waitForRow("SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
			require.ErrorContains(t, <-result, "canceling wait for synchronous replication")
		}
	})
}

func TestLockNameHasOneMarkInEveryEncoding(t *testing.T) {
	t.Parallel()
	const lock = "test/zürich"
	url := postgrestest.StartForTest(t).URL
	for _, test := range []struct{ name, server, client string }{
		{"latin_server", "LATIN1", "LATIN1"}, {"latin_client", "UTF8", "LATIN1"}, {"unicode_client", "LATIN1", "UTF8"}, {"ascii", "SQL_ASCII", "SQL_ASCII"},
	} {
		t.Run(test.name, func(t *testing.T) {
			fixture{T: t, url: url}.runStatements("CREATE DATABASE " + test.name + " TEMPLATE template0 ENCODING " + test.server)
			f := fixture{T: t, url: url + "&dbname=" + test.name}
			connection, unicode := f.runStatements(pgfence.Schema, "SET client_encoding = "+test.client), f.runStatements("SET client_encoding = UTF8")
			// The Java and Python fences send the name as unicode does, and version 0.5.0 as connection does.
			for index, other := range []*pgx.Conn{unicode, connection} {
				token := int64(10 * (index + 1))
				require.NoError(t, pgfence.Advance(t.Context(), connection, lock, token))
				result, err := other.Exec(t.Context(), "UPDATE meridian.meridian_fence SET token = token + 1 WHERE lock_name = $1 AND token = $2", lock, token)
				require.NoError(t, err)
				require.EqualValues(t, 1, result.RowsAffected())
				require.ErrorIs(t, pgfence.Advance(t.Context(), connection, lock, token), fence.ErrStaleToken)
			}
			if err := pgfence.Advance(t.Context(), connection, "test/価格", 2); test.client == "UTF8" {
				require.ErrorContains(t, err, "has no equivalent")
			} else {
				require.NoError(t, err)
				require.ErrorIs(t, pgfence.Advance(t.Context(), connection, "test/価格", 1), fence.ErrStaleToken)
			}
		})
	}
}

func TestFencingThroughPgBouncer(t *testing.T) {
	t.Parallel()
	f := fixture{T: t, url: postgrestest.RunForTest(t, postgrestest.StartForTest(t).StartPgBouncer).URL}
	f.runConcurrently(func(connection *pgx.Conn, _ int64) error { return pgfence.CreateTable(t.Context(), connection) })
	f.runConcurrently(func(connection *pgx.Conn, _ int64) error { return f.advanceMark(connection, 5) })
	f.requireMark(f.openConnection(), 5)
}
