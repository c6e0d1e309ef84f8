package pgfence_test

import (
	"context"
	"regexp"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/pgfence"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
)

const removeOrigin = "COMMENT ON TABLE meridian.meridian_fence IS NULL"

// findVerification returns the statement that the rejection of a promoted or restored table advises.
func (f fixture) findVerification(connection *pgx.Conn) string {
	err := f.advanceMark(connection, 5)
	require.ErrorContains(f, err, "was promoted or restored")
	return regexp.MustCompile(`COMMENT ON .*'`).FindString(err.Error())
}

// Standbys normally share their configuration, so the setting does not show that the promoted one was synchronous.
func TestPromotionIsRejectedDespiteSynchronousStandbyNames(t *testing.T) {
	t.Parallel()
	primary := postgrestest.StartForTest(t)
	fixture{T: t, url: primary.URL}.runStatements("CREATE ROLE holder", "ALTER DATABASE postgres OWNER TO holder", "SET ROLE holder", pgfence.Schema)
	f := fixture{T: t, url: postgrestest.RunForTest(t, func(ctx context.Context) (*postgrestest.Server, error) {
		return primary.StartStandby(ctx, "synchronous_standby_names=other", "synchronous_commit=local")
	}).URL}
	f.runStatements("SELECT pg_promote()")
	holder := f.connectAs("holder")
	checkToken := func() error {
		return pgx.BeginFunc(t.Context(), holder, func(tx pgx.Tx) error { return pgfence.Check(t.Context(), tx, t.Name(), 5) })
	}
	require.ErrorContains(t, checkToken(), "was promoted or restored")

	// A table of version 0.7.0 has no comment, and CreateTable must not vouch for its marks.
	f.connectAs("holder", removeOrigin, pgfence.Schema)
	require.ErrorContains(t, checkToken(), "was promoted or restored")
	f.connectAs("holder", f.findVerification(holder))
	require.NoError(t, checkToken())

	f.connectAs("holder", "DROP SCHEMA meridian CASCADE", pgfence.Schema)
	require.NoError(t, checkToken(), "a new table has lost no marks")
}

func TestRestoredTableIsRejected(t *testing.T) {
	t.Parallel()
	original := fixture{T: t, url: postgrestest.StartForTest(t).URL}
	connection := original.runStatements(pgfence.Schema, removeOrigin)
	// A dump of version 0.7.0, or one with --no-comments, restores no origin.
	original.requireRejectionInEachMode(connection, "was promoted or restored")
	require.NoError(t, pgfence.CreateTable(t.Context(), connection))
	require.NoError(t, original.advanceMark(connection, 5))
	var restoreComment string
	require.NoError(t, connection.QueryRow(t.Context(), "SELECT format('COMMENT ON TABLE meridian.meridian_fence IS %L', "+
		"obj_description('meridian.meridian_fence'::regclass))").Scan(&restoreComment))

	// On the other server, the database and the table have the same OIDs.
	for _, f := range []fixture{original, {T: t, url: postgrestest.StartForTest(t).URL}} {
		restored := f.runStatements("DROP SCHEMA IF EXISTS meridian CASCADE", pgfence.Schema, restoreComment, pgfence.Schema)
		f.requireRejectionInEachMode(restored, "was promoted or restored")
		f.runStatements(f.findVerification(restored))
		require.NoError(t, f.advanceMark(restored, 5))
	}
}

func TestServerThatLosesCommitsInACrashLosesNoMark(t *testing.T) {
	t.Parallel()
	f := fixture{T: t, url: postgrestest.StartForTest(t).URL}
	connection := f.runStatements(pgfence.Schema)
	readSetting := func(name string) (value string) {
		require.NoError(t, connection.QueryRow(t.Context(), "SHOW "+name).Scan(&value))
		return value
	}
	for configured, expected := range map[string]string{"off": "local", "on": "on"} {
		connection = f.runStatements("SET synchronous_commit = " + configured)
		for _, claim := range []fence.Claim{{Token: 1}, {Token: 1, Shared: true}} {
			require.NoError(t, pgx.BeginFunc(t.Context(), connection, func(tx pgx.Tx) error {
				require.NoError(t, pgfence.CheckClaim(t.Context(), tx, t.Name(), claim))
				require.Equal(t, expected, readSetting("synchronous_commit"))
				return nil
			}))
			require.Equal(t, configured, readSetting("synchronous_commit"))
		}
	}

	f.runStatements("ALTER SYSTEM SET fsync = off", "SELECT pg_reload_conf()")
	polltest.WaitUntil(t, time.Minute, func() bool { return readSetting("fsync") == "off" })
	f.requireRejectionInEachMode(connection, "fsync (off) must be on")
	require.NoError(t, f.advanceMark(f.runStatements("SET meridian.allow_mark_loss = on"), 5))
}
