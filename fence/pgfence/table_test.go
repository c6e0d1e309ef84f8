package pgfence_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/pgfence"
	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
)

const (
	fenceColumns = ` (lock_name text COLLATE "C" PRIMARY KEY, token bigint NOT NULL)`
	// createOlderTable creates a table in the first schema of search_path.
	createOlderTable = "CREATE TABLE meridian_fence" + fenceColumns
	grantToWorker    = "GRANT SELECT, INSERT, UPDATE ON meridian.meridian_fence TO worker"
)

// tableTests runs subtests in separate databases of one server. The role "owner" owns each database,
// "holder" may create schemas in it, and "worker" has no privilege. "analyst" has a schema of its own.
type tableTests struct {
	*testing.T
	url           string
	databaseCount int
}

func startTableTests(t *testing.T) *tableTests {
	t.Parallel()
	url := postgrestest.StartForTest(t).URL
	fixture{T: t, url: url}.runStatements("CREATE ROLE owner; CREATE ROLE holder; CREATE ROLE worker; CREATE ROLE analyst")
	return &tableTests{T: t, url: url}
}

func (tests *tableTests) runSubtest(name string, test func(f fixture)) {
	tests.databaseCount++
	database := fmt.Sprint("database", tests.databaseCount)
	tests.Run(name, func(t *testing.T) {
		fixture{T: t, url: tests.url}.runStatements("CREATE DATABASE "+database+" OWNER owner",
			"GRANT CREATE ON DATABASE "+database+" TO holder")
		f := fixture{T: t, url: tests.url + "&dbname=" + database}
		f.runStatements("CREATE SCHEMA AUTHORIZATION analyst; GRANT ALL ON SCHEMA public TO PUBLIC")
		test(f)
	})
}

func (f fixture) connectAs(role string, statements ...string) *pgx.Conn {
	return f.runStatements(append([]string{"SET ROLE " + role}, statements...)...)
}

func (f fixture) createTable(connection *pgx.Conn) error {
	return pgfence.CreateTable(f.Context(), connection)
}

// findMigration returns the statements that the error of CreateTable advises.
func (f fixture) findMigration(connection *pgx.Conn) string {
	err := f.createTable(connection)
	require.ErrorContains(f, err, "BEGIN;")
	return regexp.MustCompile("BEGIN;.*COMMIT;").FindString(err.Error())
}

func (f fixture) readPreviousStatement(name string) string {
	statement, err := os.ReadFile("testdata/v0.6.0_" + name + ".sql")
	require.NoError(f, err)
	return string(statement)
}

// raisePreviousMark runs the statements of version 0.6.0, and returns the mark.
func (f fixture) raisePreviousMark(connection *pgx.Conn, token int64) (mark int64) {
	var tables []string
	require.NoError(f, connection.QueryRow(f.Context(), f.readPreviousStatement("select_tables")).Scan(&tables, nil))
	require.Len(f, tables, 1)
	statement := fmt.Sprintf(f.readPreviousStatement("raise_mark"), tables[0])
	require.NoError(f, connection.QueryRow(f.Context(), statement, f.Name(), token).Scan(&mark, nil))
	return mark
}

func TestEveryRoleUsesOneTable(t *testing.T) {
	tests := startTableTests(t)
	for name, setup := range map[string]string{
		"role with only table rights":   "SET ROLE worker",
		"search_path without the table": "SET search_path = analyst",
		"temporary table":               "SET search_path = pg_temp, public;" + createOlderTable,
		"table with other columns":      "CREATE TABLE meridian_fence AS SELECT 1 AS note",
	} {
		tests.runSubtest(name, func(f fixture) {
			connection := f.runStatements(setup)
			require.NoError(f, f.advanceMark(f.connectAs("owner", pgfence.Schema, grantToWorker), 5))
			f.requireMark(connection, 5)
			require.NoError(f, f.createTable(connection))
			f.requireMark(connection, 5)
		})
	}
	tests.runSubtest("missing table", func(f fixture) {
		require.ErrorContains(f, f.advanceMark(f.openConnection(), 5), "call pgfence.CreateTable")
		require.ErrorContains(f, f.createTable(f.connectAs("worker")), "permission denied for database")
	})
	tests.runSubtest("unlogged table", func(f fixture) {
		connection := f.runStatements(pgfence.Schema, "ALTER TABLE meridian.meridian_fence SET UNLOGGED")
		require.ErrorContains(f, f.advanceMark(connection, 5), "SET LOGGED")
		require.ErrorContains(f, f.createTable(connection), "SET LOGGED")
	})
	tests.runSubtest("partitioned table", func(f fixture) {
		connection := f.runStatements("CREATE SCHEMA meridian "+createOlderTable+" PARTITION BY LIST (lock_name)",
			"CREATE UNLOGGED TABLE marks PARTITION OF meridian.meridian_fence DEFAULT")
		require.ErrorContains(f, f.createTable(connection), "is partitioned")
		require.Error(f, f.advanceMark(connection, 5))
	})
	tests.runSubtest("migration keeps its search_path", func(f fixture) {
		f.runStatements("BEGIN; SET LOCAL search_path = analyst", pgfence.Schema, "CREATE TABLE trades ()",
			"COMMIT; TABLE analyst.trades")
	})
}

func TestFenceIgnoresTheTableOfAnotherRole(t *testing.T) {
	tests := startTableTests(t)
	for name, statement := range map[string]string{
		"with rows":         "INSERT INTO meridian_fence VALUES ('report', 1)",
		"granted to PUBLIC": "GRANT ALL ON meridian_fence TO PUBLIC; GRANT USAGE ON SCHEMA analyst TO PUBLIC",
		"in schema public":  "INSERT INTO meridian_fence VALUES ('report', 1); ALTER TABLE meridian_fence SET SCHEMA public",
		"locked":            "COMMIT; BEGIN; LOCK TABLE meridian_fence",
	} {
		tests.runSubtest(name, func(f fixture) {
			owner := f.connectAs("owner", "SET lock_timeout = '10s'", pgfence.Schema)
			require.NoError(f, f.advanceMark(owner, 5))
			f.connectAs("analyst", createOlderTable, statement)
			f.requireMark(owner, 5)
			require.NoError(f, f.createTable(owner))
			require.NoError(f, f.createTable(f.runStatements("SET lock_timeout = '10s'")))
			f.requireMark(owner, 5)
		})
	}
}

func TestCreateTableAdoptsNothingOfAnotherRole(t *testing.T) {
	tests := startTableTests(t)
	const publish = "GRANT ALL ON meridian.meridian_fence TO PUBLIC"
	for name, test := range map[string]struct{ setup, expected string }{
		"only table": {
			"SET ROLE analyst;" + createOlderTable + "; GRANT ALL ON meridian_fence TO PUBLIC",
			"analyst.meridian_fence (owner analyst)",
		},
		"schema": {
			"CREATE SCHEMA meridian AUTHORIZATION analyst; GRANT ALL ON SCHEMA meridian TO PUBLIC",
			"schema meridian (owner analyst)",
		},
		"table in a trusted schema": {
			"CREATE SCHEMA meridian; GRANT ALL ON SCHEMA meridian TO PUBLIC; SET ROLE analyst;" +
				"CREATE TABLE meridian.meridian_fence" + fenceColumns + ";" + publish,
			"meridian_fence (owner analyst)",
		},
	} {
		tests.runSubtest(name, func(f fixture) {
			f.runStatements(test.setup)
			for _, role := range []string{"holder", "owner", "postgres"} {
				require.ErrorContains(f, f.createTable(f.connectAs(role)), test.expected, role)
			}
		})
	}
	tests.runSubtest("table that was moved by mistake", func(f fixture) {
		f.connectAs("analyst", createOlderTable)
		administrator := f.runStatements(f.findMigration(f.openConnection()))
		require.ErrorContains(f, f.createTable(administrator), "meridian_fence (owner analyst)")
	})
	tests.runSubtest("function", func(f fixture) {
		f.connectAs("analyst", "CREATE FUNCTION public.array_agg(oid) RETURNS oid[] LANGUAGE sql AS 'SELECT ARRAY[(1 / 0)::oid]'")
		require.NoError(f, f.createTable(f.openConnection()))
	})
	tests.runSubtest("own table is accepted", func(f fixture) {
		holder := f.connectAs("holder", pgfence.Schema)
		require.NoError(f, f.createTable(holder))
		require.NoError(f, f.advanceMark(holder, 7))
		f.requireMark(holder, 7)
	})
}

func TestUpgradeKeepsEveryMark(t *testing.T) {
	tests := startTableTests(t)
	requireSharedMarks := func(f fixture, worker *pgx.Conn) {
		require.NoError(f, f.createTable(worker))
		require.EqualValues(f, 5, f.raisePreviousMark(worker, 5))
		f.requireMark(worker, 5)
		require.NoError(f, f.advanceMark(worker, 6))
		f.runStatements(f.readPreviousStatement("schema"))
		require.EqualValues(f, 6, f.raisePreviousMark(worker, 5))
		require.EqualValues(f, 7, f.raisePreviousMark(worker, 7))
		require.ErrorIs(f, f.advanceMark(worker, 6), fence.ErrStaleToken)
	}
	for _, schema := range []string{"public", `"a.""B%s"`} {
		tests.runSubtest("table in "+schema, func(f fixture) {
			owner := f.connectAs("owner", "CREATE SCHEMA IF NOT EXISTS "+schema, "SET search_path = "+schema,
				f.readPreviousStatement("schema"), "GRANT USAGE ON SCHEMA "+schema+" TO worker",
				strings.Replace(grantToWorker, "meridian.", "", 1))
			worker := f.connectAs("worker")
			require.EqualValues(f, 5, f.raisePreviousMark(worker, 5))
			require.ErrorContains(f, f.advanceMark(worker, 4), "call pgfence.CreateTable")
			f.connectAs("owner", f.findMigration(owner))
			f.connectAs("owner", f.findVerification(worker))
			f.requireMark(worker, 5)
			requireSharedMarks(f, worker)
		})
	}
	tests.runSubtest("new table", func(f fixture) {
		f.connectAs("owner", pgfence.Schema, grantToWorker)
		requireSharedMarks(f, f.connectAs("worker"))
	})
	tests.runSubtest("older foreign table in public", func(f fixture) {
		f.connectAs("analyst", "CREATE TABLE public.meridian_fence"+fenceColumns)
		owner := f.connectAs("owner", "CREATE SCHEMA app "+createOlderTable,
			"INSERT INTO app.meridian_fence VALUES ('"+f.Name()+"', 5)")
		f.runStatements(f.findMigration(f.openConnection()))
		require.NoError(f, f.createTable(owner))
		f.requireMark(owner, 5)
	})
	tests.runSubtest("older dump restored beside the new table", func(f fixture) {
		owner := f.connectAs("owner", pgfence.Schema, createOlderTable,
			"INSERT INTO meridian_fence VALUES ('"+f.Name()+"', 5)")
		f.connectAs("owner", f.findMigration(owner))
		require.NoError(f, f.createTable(owner))
		f.requireMark(owner, 5)
	})
}

// Every role can take an advisory lock, and applications call CreateTable at each start.
func TestCreateTableWaitsForNoAdvisoryLockOnceTheTableExists(t *testing.T) {
	startTableTests(t).runSubtest("locked", func(f fixture) {
		owner := f.connectAs("owner", "SET lock_timeout = '2s'", pgfence.Schema)
		f.connectAs("analyst", "SELECT pg_advisory_lock(x'6d6572696469616e'::bigint)")
		require.NoError(f, f.createTable(owner))
	})
}
