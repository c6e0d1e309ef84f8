package pgfence_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/pgfence"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/internal/testutil/postgrestest"
)

func (f fixture) requireRejectionInEachMode(connection *pgx.Conn, expected string) {
	f.Helper()
	for _, claim := range []fence.Claim{{Token: 5}, {Token: 5, Shared: true}, {Token: 5, Permits: 2}} {
		require.ErrorContains(f, pgfence.AdvanceClaim(f.Context(), connection, f.Name(), claim), expected, claim)
	}
}

func TestPromotionOfAnAsynchronousStandbyAdmitsNoStaleHolder(t *testing.T) {
	t.Parallel()
	primary := postgrestest.StartForTest(t)
	f := fixture{T: t, url: primary.URL}
	worker := f.runStatements(pgfence.Schema, "CREATE ROLE worker", grantToWorker, "SET ROLE worker")
	for _, parameters := range []string{"&replication=database", "&replication=true&application_name=pg_basebackup"} {
		sender, err := pgconn.Connect(t.Context(), primary.URL+parameters)
		require.NoError(t, err)
		t.Cleanup(func() { _ = sender.Close(context.WithoutCancel(t.Context())) })
	}
	require.NoError(t, f.advanceMark(worker, 5), "neither a backup nor logical replication is a standby")

	standby := fixture{T: t, url: postgrestest.RunForTest(t, func(ctx context.Context) (*postgrestest.Server, error) { return primary.StartStandby(ctx) }).URL}
	f.waitForRow("SELECT FROM pg_stat_replication WHERE application_name = 'walreceiver' AND state = 'streaming'")
	f.requireRejectionInEachMode(worker, "set synchronous_standby_names")
	require.NoError(t, f.advanceMark(f.connectAs("worker", "SET meridian.allow_mark_loss = on"), 5))

	// The primary cannot see a standby that is cut off.
	standby.runStatements("SELECT pg_promote()")
	polltest.WaitUntil(t, time.Minute, func() bool { return f.advanceMark(worker, 6) == nil })
	formerHolder := standby.connectAs("worker")
	f.requireRejectionInEachMode(formerHolder, "was promoted or restored")
	standby.runStatements(f.findVerification(formerHolder))
	f.requireMark(formerHolder, 5)
}

func TestCheckTrustsNoTableOfAnotherRole(t *testing.T) {
	tests := startTableTests(t)
	for name, statement := range map[string]string{
		"schema": "ALTER SCHEMA meridian OWNER TO analyst", "table": "ALTER TABLE meridian.meridian_fence OWNER TO analyst",
	} {
		tests.runSubtest(name, func(f fixture) {
			f.runStatements(pgfence.Schema, grantToWorker, statement)
			f.requireRejectionInEachMode(f.connectAs("worker"), "meridian.fence_owner")
			f.requireRejectionInEachMode(f.openConnection(), "(analyst)")
			worker := f.connectAs("worker", "SET meridian.fence_owner = analyst")
			require.NoError(f, f.createTable(worker))
			require.NoError(f, f.advanceMark(worker, 5))
		})
	}
}

func TestCheckSetsOnlyMissingTimeoutsForItsTransaction(t *testing.T) {
	t.Parallel()
	f := fixture{T: t, url: postgrestest.StartForTest(t).URL}
	connection := f.runStatements(pgfence.Schema)
	readTimeout := func() (timeout string) {
		require.NoError(t, connection.QueryRow(t.Context(), "SHOW idle_in_transaction_session_timeout").Scan(&timeout))
		return timeout
	}
	for configured, expected := range map[string]string{"0": "10s", "1h": "1h"} {
		_, err := connection.Exec(t.Context(), "SET idle_in_transaction_session_timeout = '"+configured+"'")
		require.NoError(t, err)
		for _, claim := range []fence.Claim{{Token: 1}, {Token: 1, Shared: true}} {
			require.NoError(t, pgx.BeginFunc(t.Context(), connection, func(tx pgx.Tx) error {
				require.NoError(t, pgfence.CheckClaim(t.Context(), tx, t.Name(), claim))
				require.Equal(t, expected, readTimeout())
				return nil
			}))
			require.Equal(t, configured, readTimeout())
		}
	}
}

func TestOwnerAddsModesAfterTheAdvisedMove(t *testing.T) {
	startTableTests(t).runSubtest("moved by a superuser", func(f fixture) {
		holder := f.connectAs("holder", f.readPreviousStatement("schema"))
		f.runStatements(f.findMigration(holder))
		require.NoError(f, f.createTable(holder))
		require.NoError(f, pgfence.AdvanceClaim(f.Context(), holder, f.Name(), fence.Claim{Token: 1, Shared: true}))
	})
}
