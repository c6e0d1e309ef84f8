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

// createShadowTable creates a table in the first schema of search_path, as version 0.1.0 did.
const createShadowTable = `CREATE TABLE IF NOT EXISTS meridian_fence (lock_name text COLLATE "C" PRIMARY KEY, token bigint NOT NULL)`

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

func TestDatabaseHasOneTable(t *testing.T) {
	t.Parallel()
	url := postgrestest.StartForTest(t).URL
	fixture{T: t, url: url}.runStatements("CREATE ROLE worker", "CREATE ROLE tenant", "CREATE SCHEMA AUTHORIZATION tenant")
	// Each subtest starts with the mark 5 in public.meridian_fence.
	runSubtest := func(name string, test func(f fixture, owner *pgx.Conn)) {
		t.Run(name, func(t *testing.T) {
			f := fixture{T: t, url: url}
			owner := f.runStatements("DROP TABLE IF EXISTS public.meridian_fence, tenant.meridian_fence", pgfence.Schema,
				"GRANT SELECT, INSERT, UPDATE ON meridian_fence TO worker, tenant")
			require.NoError(f, f.advanceMark(owner, 5))
			test(f, owner)
		})
	}
	for name, setup := range map[string]string{
		"role with its own schema":      "SET ROLE tenant",
		"role with only table rights":   "SET ROLE worker",
		"search_path without the table": "SET search_path = tenant",
		"temporary table":               "SET search_path = pg_temp, public;" + createShadowTable,
	} {
		runSubtest(name, func(f fixture, _ *pgx.Conn) {
			connection := f.runStatements(setup)
			f.requireMark(connection, 5)
			require.NoError(f, pgfence.CreateTable(f.Context(), connection))
			f.requireMark(connection, 5)
		})
	}
	runSubtest("new table is not temporary", func(f fixture, owner *pgx.Conn) {
		connection := f.runStatements("DROP TABLE meridian_fence", `CREATE SCHEMA "a.""B"`, `SET search_path = pg_temp, "a.""B"`)
		defer f.runStatements(`DROP SCHEMA "a.""B" CASCADE`)
		require.NoError(f, pgfence.CreateTable(f.Context(), connection))
		require.NoError(f, f.advanceMark(connection, 7))
		f.requireMark(owner, 7)
	})
	runSubtest("existing shadow table is merged", func(f fixture, owner *pgx.Conn) {
		require.NoError(f, pgfence.Advance(f.Context(), owner, "other", 3))
		tenant := f.runStatements("SET ROLE tenant", createShadowTable, "INSERT INTO meridian_fence VALUES ('other', 9), ('"+f.Name()+"', 2)")
		const bothTables = "public.meridian_fence, tenant.meridian_fence"
		require.ErrorContains(f, f.advanceMark(tenant, 4), bothTables)
		require.ErrorContains(f, pgfence.Advance(f.Context(), owner, "other", 8), bothTables)
		require.ErrorContains(f, pgfence.CreateTable(f.Context(), f.runStatements("SET ROLE worker")), "merge tenant.meridian_fence")

		require.NoError(f, pgfence.CreateTable(f.Context(), tenant))
		f.requireMark(tenant, 5)
		require.ErrorIs(f, pgfence.Advance(f.Context(), owner, "other", 8), fence.ErrStaleToken)
	})
	runSubtest("merge keeps a logged table", func(f fixture, owner *pgx.Conn) {
		f.runStatements("ALTER TABLE meridian_fence SET SCHEMA tenant", "CREATE UNLOGGED TABLE public.meridian_fence (LIKE tenant.meridian_fence INCLUDING ALL)")
		require.NoError(f, pgfence.CreateTable(f.Context(), owner))
		f.requireMark(owner, 5)
	})
	runSubtest("partitioned table is rejected", func(f fixture, owner *pgx.Conn) {
		f.runStatements("DROP TABLE meridian_fence", createShadowTable+" PARTITION BY LIST (lock_name)", "CREATE TABLE marks PARTITION OF meridian_fence DEFAULT")
		require.ErrorContains(f, pgfence.CreateTable(f.Context(), owner), "is partitioned")
		require.ErrorContains(f, f.advanceMark(owner, 5), "is partitioned")
	})
	runSubtest("table with other columns is ignored", func(f fixture, owner *pgx.Conn) {
		f.runStatements("CREATE TABLE tenant.meridian_fence (note text)")
		require.NoError(f, pgfence.CreateTable(f.Context(), owner))
		f.requireMark(owner, 5)
	})
	runSubtest("role without rights stops only itself", func(f fixture, _ *pgx.Conn) {
		tenant := f.runStatements("REVOKE ALL ON meridian_fence FROM tenant", "SET ROLE tenant", createShadowTable)
		f.requireMark(f.runStatements("SET ROLE worker"), 5)
		require.ErrorContains(f, f.advanceMark(tenant, 4), "several mark tables")
	})
	// Only a table that the caller could have used as its fence can have its marks.
	for name, revocation := range map[string]string{
		"SELECT": "SELECT ON meridian_fence", "INSERT": "INSERT ON meridian_fence", "UPDATE": "UPDATE ON meridian_fence", "USAGE": "USAGE ON SCHEMA tenant",
	} {
		runSubtest("foreign table without "+name+" is ignored", func(f fixture, _ *pgx.Conn) {
			f.runStatements("REVOKE ALL ON meridian_fence FROM tenant", "SET ROLE tenant", createShadowTable,
				"GRANT ALL ON meridian_fence TO PUBLIC", "GRANT USAGE ON SCHEMA tenant TO PUBLIC")
			worker := f.runStatements("SET ROLE worker")
			require.ErrorContains(f, f.advanceMark(worker, 5), "several mark tables")
			f.runStatements("SET ROLE tenant", "REVOKE "+revocation+" FROM PUBLIC")
			require.NoError(f, pgfence.CreateTable(f.Context(), worker))
			f.requireMark(worker, 5)
		})
	}
	// A restore can create the tables in another order, which has the effect of this rename.
	runSubtest("older empty foreign table is ignored", func(f fixture, owner *pgx.Conn) {
		f.runStatements("DROP TABLE meridian_fence", "SET ROLE tenant", pgfence.Schema, "ALTER TABLE meridian_fence RENAME TO report", "RESET ROLE",
			pgfence.Schema, "GRANT ALL ON meridian_fence TO worker")
		require.NoError(f, f.advanceMark(owner, 5))
		tenant := f.runStatements("SET ROLE tenant", "ALTER TABLE report RENAME TO meridian_fence")
		require.ErrorContains(f, f.advanceMark(tenant, 4), "several mark tables")
		require.ErrorContains(f, pgfence.CreateTable(f.Context(), tenant), "merge tenant.meridian_fence")
		f.requireMark(f.runStatements("SET ROLE worker"), 5)
	})
	runSubtest("marks count for a role that cannot read them", func(f fixture, _ *pgx.Conn) {
		tenant := f.runStatements("REVOKE ALL ON meridian_fence FROM tenant", "SET ROLE tenant", createShadowTable, "INSERT INTO meridian_fence VALUES ('other', 9)")
		worker := f.runStatements("SET ROLE worker")
		require.ErrorContains(f, f.advanceMark(tenant, 4), "several mark tables")
		require.ErrorContains(f, pgfence.Advance(f.Context(), worker, "other", 8), "several mark tables")
		f.runStatements(pgfence.Schema)
		f.requireMark(worker, 5)
		require.ErrorIs(f, pgfence.Advance(f.Context(), worker, "other", 8), fence.ErrStaleToken)
	})
	runSubtest("first mark goes to the oldest table", func(f fixture, _ *pgx.Conn) {
		tenant := f.runStatements("TRUNCATE meridian_fence", "REVOKE ALL ON meridian_fence FROM tenant", "SET ROLE tenant", createShadowTable)
		require.ErrorContains(f, f.advanceMark(tenant, 4), "several mark tables")
		require.NoError(f, f.advanceMark(f.runStatements("SET ROLE worker"), 5))
	})
	runSubtest("unlogged table is rejected", func(f fixture, _ *pgx.Conn) {
		require.ErrorContains(f, f.advanceMark(f.runStatements("ALTER TABLE meridian_fence SET UNLOGGED"), 5), "SET LOGGED")
	})
}

func TestHolderNeedsNoProceduralLanguage(t *testing.T) {
	t.Parallel()
	f := fixture{T: t, url: postgrestest.StartForTest(t).URL}
	worker := f.runStatements(pgfence.Schema, "CREATE ROLE worker", "GRANT SELECT, INSERT, UPDATE ON meridian_fence TO worker",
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
			require.NoError(t, reader.QueryRow(t.Context(), "SELECT token FROM meridian_fence").Scan(&mark))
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
				result, err := other.Exec(t.Context(), "UPDATE meridian_fence SET token = token + 1 WHERE lock_name = $1 AND token = $2", lock, token)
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
