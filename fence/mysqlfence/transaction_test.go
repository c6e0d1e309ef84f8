package mysqlfence_test

import (
	"context"
	"database/sql"
	"errors"
	"fmt"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/fence"
	"github.com/cinderholt/meridian/fence/mysqlfence"
	"github.com/cinderholt/meridian/internal/testutil/mysqltest"
)

const insertEntry = "INSERT INTO entries VALUES (1)"

func (f fixture) executeIn(tx *sql.Tx, statement string) error {
	_, err := tx.ExecContext(f.Context(), statement)
	return err
}

func checkImplicitCommit(f fixture) {
	for _, statement := range []string{"TRUNCATE entries", "CREATE TABLE other (value INT)", "COMMIT", "ROLLBACK", "BEGIN", "LOCK TABLES entries WRITE"} {
		var statementErr error
		var successor chan error
		var isWaiting bool
		require.NoError(f, mysqlfence.Run(f.Context(), f.database, statement, 1, func(tx *sql.Tx) error {
			statementErr = f.executeIn(tx, statement)
			successor, isWaiting = f.startCall(func() error { return f.advanceClaim(statement, fence.Claim{Token: 2}) })
			return nil
		}))
		require.NoError(f, <-successor)
		require.ErrorContains(f, statementErr, "XAER_RMFAIL", statement)
		require.True(f, isWaiting, statement)
	}
}

// The holder ignores the deadlock, and writes after its successor has advanced the mark.
func checkDeadlock(f fixture) {
	f.execute("CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)", "INSERT INTO accounts VALUES (1, 0), (2, 0)")
	rival, err := f.database.BeginTx(f.Context(), nil)
	require.NoError(f, err)
	// InnoDB rolls back the transaction that has changed fewer rows.
	for range 20 {
		require.NoError(f, f.executeIn(rival, "UPDATE accounts SET balance = balance + 1 WHERE id = 2"))
	}
	err = mysqlfence.Run(f.Context(), f.database, "lock", 1, func(tx *sql.Tx) error {
		require.NoError(f, f.executeIn(tx, "UPDATE accounts SET balance = 1 WHERE id = 1"))
		rivalResult, _ := f.startCall(func() error { return f.executeIn(rival, "UPDATE accounts SET balance = 2 WHERE id = 1") })
		require.ErrorContains(f, f.executeIn(tx, "UPDATE accounts SET balance = 1 WHERE id = 2"), "Deadlock")
		require.NoError(f, errors.Join(<-rivalResult, rival.Commit(), f.advanceClaim("lock", fence.Claim{Token: 2})))
		for _, statement := range []string{insertEntry, "COMMIT", "CREATE TABLE other (value INT)", insertEntry} {
			_ = f.executeIn(tx, statement)
			require.Zero(f, f.countEntries(f.database), statement)
		}
		return nil
	})
	require.ErrorContains(f, err, "XA_RBDEADLOCK")
	require.Zero(f, f.countEntries(f.database))
}

func checkRollback(f fixture) {
	errWork := errors.New("work has failed")
	for _, settings := range []string{"", "?autocommit=0", "?completion_type=1"} {
		pool := mysqltest.Open(f, f.dataSourceName+settings)
		pool.SetMaxOpenConns(1)
		for name, endWork := range map[string]func(*sql.Tx, context.CancelFunc) error{
			"error":    func(*sql.Tx, context.CancelFunc) error { return errWork },
			"panic":    func(*sql.Tx, context.CancelFunc) error { panic(errWork) },
			"commit":   func(tx *sql.Tx, _ context.CancelFunc) error { _ = tx.Commit(); return nil },
			"rollback": func(tx *sql.Tx, _ context.CancelFunc) error { _ = tx.Rollback(); return nil },
			"cancel":   func(_ *sql.Tx, cancel context.CancelFunc) error { cancel(); return nil },
			"open rows": func(tx *sql.Tx, _ context.CancelFunc) error {
				_, err := tx.QueryContext(f.Context(), "SELECT * FROM entries") //nolint:rowserrcheck,sqlclosecheck // The test leaks them.
				return errors.Join(err, errWork)
			},
		} {
			ctx, cancel := context.WithCancel(f.Context())
			err := func() (err error) {
				defer func() {
					if value := recover(); value != nil {
						err = fmt.Errorf("panic: %v", value)
					}
				}()
				return mysqlfence.Run(ctx, pool, "lock", 2, func(tx *sql.Tx) error {
					require.NoError(f, f.executeIn(tx, insertEntry))
					return endWork(tx, cancel)
				})
			}()
			cancel()
			require.Error(f, err, name)
			// The mark is rolled back and unlocked, and the pool's only connection is in no transaction.
			require.NoError(f, mysqlfence.Run(f.Context(), pool, "lock", 1, func(*sql.Tx) error { return nil }), name+settings)
			require.Zero(f, f.countEntries(f.database), name+settings)
		}
	}
}

func checkSeveralLocks(f fixture) {
	claims := map[string]fence.Claim{"a": {Token: realToken, Shared: true}, "b": {Token: realToken}}
	work := func(tx *sql.Tx) error { return f.executeIn(tx, insertEntry) }
	require.NoError(f, mysqlfence.RunWithClaims(f.Context(), f.database, claims, work))
	require.NoError(f, mysqlfence.Advance(f.Context(), f.database, "b", realToken+1))
	require.ErrorIs(f, mysqlfence.RunWithClaims(f.Context(), f.database, claims, work), fence.ErrStaleToken)
	require.ErrorIs(f, mysqlfence.RunWithClaims(f.Context(), f.database, nil, work), fence.ErrInvalidArgument)
	require.Equal(f, 1, f.countEntries(f.database))
}

// The check of a reader takes the transaction's snapshot, which must not precede the wait for another lock.
func checkSnapshotAfterSeveralLocks(f fixture) {
	claims := map[string]fence.Claim{"a": {Token: 1, Shared: true}, "b": {Token: 2}}
	require.NoError(f, f.advanceClaim("a", claims["a"]))
	var successor chan error
	var entryCount int
	require.NoError(f, mysqlfence.Run(f.Context(), f.database, "b", 1, func(previous *sql.Tx) error {
		successor, _ = f.startCall(func() error {
			return mysqlfence.RunWithClaims(f.Context(), f.database, claims, func(tx *sql.Tx) error {
				entryCount = f.countEntries(tx)
				return nil
			})
		})
		return f.executeIn(previous, insertEntry)
	}))
	require.NoError(f, <-successor)
	require.Equal(f, 1, entryCount)
}

// Reader 11 raises the newest token and rolls back. Reader 10 must not rely on that token.
func checkUncommittedRead(f fixture) {
	other := fixture{f.T, f.dataSourceName, mysqltest.Open(f, f.dataSourceName+"?transaction_isolation=%27READ-UNCOMMITTED%27")}
	require.NoError(f, f.advanceClaim("lock", fence.Claim{Token: 5, Shared: true}))
	var result chan error
	require.ErrorIs(f, f.runWithClaim("lock", fence.Claim{Token: 11, Shared: true}, func(*sql.Tx) error {
		result, _ = f.startCall(func() error { return other.commitCheck("lock", fence.Claim{Token: 10, Shared: true}) })
		return context.Canceled
	}), context.Canceled)
	require.NoError(f, <-result)
	require.ErrorIs(f, f.commitCheck("lock", fence.Claim{Token: 9}), fence.ErrStaleToken)
}
