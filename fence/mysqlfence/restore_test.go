package mysqlfence_test

import (
	"context"
	"database/sql"
	"net"
	"regexp"
	"sync"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/mysqlfence"
)

var remedyPattern = regexp.MustCompile("UPDATE .*''")

// As a dump does, this creates the table again with its earlier rows. The variable timestamp sets its creation time.
func checkRestoredTable(f fixture) {
	require.NoError(f, f.advanceClaim("lock", fence.Claim{Token: 5}))
	f.openWithSettings("timestamp=2000000000").execute("CREATE TABLE meridian.restored LIKE meridian.meridian_fence")
	f.execute("INSERT INTO meridian.restored SELECT * FROM meridian.meridian_fence")
	require.NoError(f, f.openWithSettings("time_zone=%27%2B09:00%27").advanceClaim("lock", fence.Claim{Token: 6}))
	f.execute("DROP TABLE meridian.meridian_fence")
	f.execute("RENAME TABLE meridian.restored TO meridian.meridian_fence")

	err := f.advanceClaim("lock", fence.Claim{Token: 5})
	require.ErrorContains(f, err, "a restore may have lost some")
	f.execute(remedyPattern.FindString(err.Error()))
	require.NoError(f, f.advanceClaim("lock", fence.Claim{Token: 6}))
}

// openPausingPool returns a fixture whose connections call pause before their first statement that has pattern.
func (f fixture) openPausingPool(pattern string, pause func()) fixture {
	config, err := mysql.ParseDSN(f.dataSourceName)
	require.NoError(f, err)
	pause = sync.OnceFunc(pause)
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return pausingConnection{connection, pattern, pause}, err
	}
	connector, err := mysql.NewConnector(config)
	require.NoError(f, err)
	f.database = sql.OpenDB(connector)
	f.Cleanup(func() { _ = f.database.Close() })
	return f
}

// prepareRestore copies the table with the mark 5, and raises the mark to 6. restore replaces the table with that copy.
func (f fixture) prepareRestore() (restore func()) {
	f.execute("DROP DATABASE meridian")
	require.NoError(f, mysqlfence.CreateTable(f.Context(), f.database))
	require.NoError(f, f.advanceClaim("lock", fence.Claim{Token: 5}))
	f.openWithSettings("timestamp=2000000000").execute("CREATE TABLE meridian.restored LIKE meridian.meridian_fence")
	f.execute("INSERT INTO meridian.restored SELECT * FROM meridian.meridian_fence")
	require.NoError(f, f.advanceClaim("lock", fence.Claim{Token: 6}))
	return func() {
		f.execute("DROP TABLE meridian.meridian_fence", "RENAME TABLE meridian.restored TO meridian.meridian_fence")
	}
}

// The restore falls between the stale holder's check of the server and its next statement.
func checkRestoreDuringACall(f fixture) {
	for _, call := range []func(fixture, string, fence.Claim) error{fixture.advanceClaim, fixture.commitCheck} {
		holder := f.openPausingPool("SET SESSION", f.prepareRestore())
		require.ErrorContains(f, call(holder, "lock", fence.Claim{Token: 5}), "a restore may have lost some")
	}
}

// The holder finds no origin, and another row takes the key before its own.
func checkConcurrentOrigin(f fixture) {
	require.NoError(f, f.advanceClaim("lock", fence.Claim{Token: 5}))
	f.execute("DELETE FROM meridian.meridian_fence WHERE lock_name = '' AND slot = 0")
	holder := f.openPausingPool("INSERT IGNORE", func() {
		f.execute("INSERT INTO meridian.meridian_fence (lock_name, slot, token) VALUES ('', 0, 1)")
	})
	require.ErrorContains(f, holder.advanceClaim("lock", fence.Claim{Token: 5}), "a restore may have lost some")
}

// A replica or a dump has the table as a migration or the remedy has left it. A copy differs from it as a replica's table does.
func checkCopyBeforeTheFirstCall(f fixture) {
	f.execute("DROP TABLE meridian.meridian_fence", mysqlfence.CreateTableStatement, mysqlfence.SetUpTableStatement)
	for _, creationTime := range []string{"2000000000", "2000000001"} {
		f.openWithSettings("timestamp=" + creationTime).execute("CREATE TABLE meridian.restored LIKE meridian.meridian_fence")
		f.execute("INSERT INTO meridian.restored SELECT * FROM meridian.meridian_fence")
		require.NoError(f, f.advanceClaim("lock", fence.Claim{Token: 6}))
		f.execute("DROP TABLE meridian.meridian_fence", "RENAME TABLE meridian.restored TO meridian.meridian_fence")

		f.execute(mysqlfence.SetUpTableStatement)
		require.ErrorContains(f, mysqlfence.CreateTable(f.Context(), f.database), "a restore may have lost some")
		err := f.advanceClaim("lock", fence.Claim{Token: 5})
		require.ErrorContains(f, err, "a restore may have lost some")
		f.execute(remedyPattern.FindString(err.Error()))
	}
}

// Version 0.7.0 recorded no origin, so its table may be a promoted replica's or a restored dump.
func checkTableWithoutOrigin(f fixture) {
	require.NoError(f, f.advanceClaim("lock", fence.Claim{Token: 5}))
	f.execute("DELETE FROM meridian.meridian_fence WHERE lock_name = ''")
	require.ErrorContains(f, f.advanceClaim("lock", fence.Claim{Token: 5}), mysqlfence.SetUpTableStatement)
	require.NoError(f, mysqlfence.CreateTable(f.Context(), f.database))
	require.NoError(f, f.advanceClaim("lock", fence.Claim{Token: 5}))
	require.ErrorIs(f, f.advanceClaim("lock", fence.Claim{Token: 4}), fence.ErrStaleToken)
}

// A restore creates the table before it loads the rows.
func checkEmptyTable(f fixture) {
	for _, setUp := range []func(){
		func() { f.execute(mysqlfence.SetUpTableStatement, mysqlfence.SetUpTableStatement) },
		func() {
			require.NoError(f, mysqlfence.CreateTable(f.Context(), f.openWithSettings("autocommit=0").database))
		},
	} {
		f.execute("DROP TABLE meridian.meridian_fence", mysqlfence.CreateTableStatement)
		require.ErrorContains(f, f.commitCheck("lock", fence.Claim{Token: 5}), mysqlfence.SetUpTableStatement)
		setUp()
		require.NoError(f, f.commitCheck("lock", fence.Claim{Token: 6}))
	}
}

// A replica runs each logged statement again, so no statement that succeeds in that format may compute the origin.
func checkStatementLog(f fixture) {
	for _, sqlMode := range []string{"STRICT_ALL_TABLES", "%27%27"} {
		f.execute("DROP TABLE meridian.meridian_fence", mysqlfence.CreateTableStatement)
		migration := f.openWithSettings("binlog_format=STATEMENT&sql_mode=" + sqlMode)
		_, err := migration.database.ExecContext(f.Context(), mysqlfence.SetUpTableStatement)
		require.Error(f, err)
		if sqlMode == "STRICT_ALL_TABLES" {
			require.ErrorContains(f, err, "call CreateTable")
		}
		require.ErrorContains(f, f.advanceClaim("lock", fence.Claim{Token: 5}), "is not set up")
		require.NoError(f, mysqlfence.CreateTable(f.Context(), migration.database))
		require.NoError(f, f.advanceClaim("lock", fence.Claim{Token: 5}))
	}
}
