package mysqlfence_test

import (
	"context"
	"database/sql"
	"errors"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/mysqlfence"
	"github.com/cinderholt/meridian/internal/testutil/mysqltest"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func (f fixture) openWithSettings(settings string) fixture {
	return fixture{f.T, f.dataSourceName, mysqltest.Open(f, f.dataSourceName+"?"+settings)}
}

func checkMarkLoss(f fixture) {
	claim, allowing := fence.Claim{Token: 5}, f.openWithSettings("@meridian_allow_mark_loss=1")
	requireRejection := func(expected string) {
		for _, err := range []error{f.advanceClaim("lock", claim), f.commitCheck("lock", claim), mysqlfence.CreateTable(f.Context(), f.database)} {
			require.ErrorContains(f, err, expected)
		}
		require.NoError(f, errors.Join(allowing.advanceClaim("lock", claim), allowing.commitCheck("lock", claim)))
	}
	func() {
		defer f.execute("SET GLOBAL innodb_flush_log_at_trx_commit = 1")
		f.execute("SET GLOBAL innodb_flush_log_at_trx_commit = 2")
		requireRejection("innodb_flush_log_at_trx_commit (2) must be 1")
	}()

	// A promoted replica has the row that its source has written.
	f.execute("UPDATE meridian.meridian_fence SET token = token ^ 1 WHERE lock_name = ''")
	requireRejection("another server_uuid")
	f.execute(remedyPattern.FindString(f.advanceClaim("lock", claim).Error()))
	require.NoError(f, f.advanceClaim("lock", claim))
	require.ErrorIs(f, f.advanceClaim("lock", fence.Claim{Token: 4}), fence.ErrStaleToken)
}

// pausingConnection calls pause before it sends a statement that has pattern.
type pausingConnection struct {
	net.Conn
	pattern string
	pause   func()
}

func (c pausingConnection) Write(data []byte) (int, error) {
	if strings.Contains(string(data), c.pattern) {
		c.pause()
	}
	return c.Conn.Write(data)
}

// The slow reader has read the writer's mode. Before it locks any row, or that of the mode, another reader enters and stays.
func checkReadersEnterTogether(f fixture) {
	for _, pattern := range []string{"INSERT", ", -1)"} {
		lock, fastClaim := pattern, fence.Claim{Token: 4, Shared: true}
		require.NoError(f, errors.Join(f.advanceClaim(lock, fence.Claim{Token: 1, Shared: true}), f.advanceClaim(lock, fence.Claim{Token: 2})))
		fastResult, entered, finished := make(chan error, 1), make(chan struct{}, 1), make(chan struct{})
		pause := sync.OnceFunc(func() {
			go func() {
				fastResult <- errors.Join(f.advanceClaim(lock, fastClaim), f.runWithClaim(lock, fastClaim, func(*sql.Tx) error {
					entered <- struct{}{}
					<-finished
					return nil
				}))
			}()
			polltest.WaitUntil(f, time.Minute, func() bool { return len(entered) > 0 || f.countLockWaits() > 0 })
		})
		config, err := mysql.ParseDSN(f.dataSourceName + "?innodb_lock_wait_timeout=5")
		require.NoError(f, err)
		config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			return pausingConnection{connection, pattern, pause}, err
		}
		connector, err := mysql.NewConnector(config)
		require.NoError(f, err)
		slowPool := sql.OpenDB(connector)
		slowErr := mysqlfence.AdvanceClaim(f.Context(), slowPool, lock, fence.Claim{Token: 3, Shared: true})
		close(finished)
		require.NoError(f, errors.Join(slowErr, <-fastResult, slowPool.Close()), pattern)
	}
}

// If AdvanceClaim took the shared lock before the exclusive one, it would deadlock with a reader that has not advanced.
func checkModeStartBesideACheck(f fixture) {
	var advanceResult chan error
	checkResult := make(chan error, 1)
	require.NoError(f, f.advanceClaim("lock", fence.Claim{Token: 1}))
	require.NoError(f, mysqlfence.Run(f.Context(), f.database, "lock", 1, func(*sql.Tx) error {
		advanceResult, _ = f.startCall(func() error { return f.advanceClaim("lock", fence.Claim{Token: 2, Shared: true}) })
		go func() { checkResult <- f.commitCheck("lock", fence.Claim{Token: 3, Shared: true}) }()
		polltest.WaitUntil(f, time.Minute, func() bool { return f.countLockWaits() == 2 })
		return nil
	}))
	require.NoError(f, errors.Join(<-advanceResult, <-checkResult))
}

func checkSerializableReaders(f fixture) {
	for index, settings := range []string{"", "&autocommit=0"} {
		readers := f.openWithSettings("transaction_isolation=%27SERIALIZABLE%27" + settings)
		first, second := fence.Claim{Token: int64(2*index + 1), Shared: true}, fence.Claim{Token: int64(2*index + 2), Shared: true}
		require.NoError(f, readers.advanceClaim("lock", first))
		var result chan error
		var isWaiting bool
		require.NoError(f, readers.runWithClaim("lock", first, func(*sql.Tx) error {
			result, isWaiting = f.startCall(func() error {
				return errors.Join(readers.advanceClaim("lock", second), readers.commitCheck("lock", second))
			})
			return nil
		}))
		require.NoError(f, <-result)
		require.False(f, isWaiting, settings)
	}
}

func checkOpenTransaction(f fixture) {
	for _, settings := range []string{"autocommit=0", "completion_type=1"} {
		holder := f.openWithSettings(settings)
		holder.database.SetMaxOpenConns(1)
		require.NoError(f, mysqlfence.CreateTable(f.Context(), holder.database))
		for range 2 {
			require.NoError(f, holder.advanceClaim("lock", fence.Claim{Token: 1}), settings)
			require.Zero(f, f.countEntries(holder.database))
		}
		require.NoError(f, holder.database.Close())
	}
}

func checkPausedHolder(f fixture) {
	const selectTimeouts = "SELECT CONCAT(@@wait_timeout, ' ', @@net_write_timeout)"
	var timeouts string
	f.database.SetMaxOpenConns(1)
	require.NoError(f, mysqlfence.Run(f.Context(), f.database, "lock", 1, func(tx *sql.Tx) error {
		return tx.QueryRowContext(f.Context(), selectTimeouts).Scan(&timeouts)
	}))
	require.Equal(f, "10 10", timeouts)
	require.NoError(f, f.database.QueryRowContext(f.Context(), selectTimeouts).Scan(&timeouts))
	require.Equal(f, "28800 60", timeouts)

	// On a slow machine, the timeout can also end the holder before its pause.
	hasPaused := false
	for attemptCount := 0; !hasPaused; attemptCount++ {
		require.Less(f, attemptCount, 10)
		require.Error(f, f.openWithSettings("@meridian_idle_timeout=1").runWithClaim("lock", fence.Claim{Token: 1}, func(tx *sql.Tx) error {
			if err := f.executeIn(tx, insertEntry); err != nil {
				return err
			}
			hasPaused = true
			require.NoError(f, f.advanceClaim("lock", fence.Claim{Token: 2}))
			return nil
		}))
	}
	require.Zero(f, f.countEntries(f.database))
}
