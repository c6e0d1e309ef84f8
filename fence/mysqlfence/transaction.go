package mysqlfence

import (
	"context"
	"crypto/rand"
	"database/sql"
	"fmt"
	"maps"
	"slices"

	"github.com/cinderholt/meridian/fence"
)

// Run commits work in a transaction that is fenced for an exclusive grant. It first waits for other fenced
// transactions on lock, raises the mark to token, and blocks other holders until the transaction ends.
// If token is below the mark, it returns fence.ErrStaleToken and does not call work.
//
// If work returns an error or panics, Run rolls back. Nothing else can commit the transaction: tx.Commit and
// statements that commit implicitly fail. After a deadlock no statement commits, even if work ignores the error.
// The transaction has the connection's isolation level.
//
// Run fails if the server can lose marks, unless the connection has set @meridian_allow_mark_loss = 1.
// The server ends a transaction that is idle for @meridian_idle_timeout seconds, by default 10.
func Run(ctx context.Context, database *sql.DB, lock string, token int64, work func(tx *sql.Tx) error) error {
	return RunWithClaims(ctx, database, map[string]fence.Claim{lock: {Token: token}}, work)
}

// RunWithClaims is Run for grants of any mode, on one or several locks. It waits for and blocks only the
// transactions of conflicting grants, provided that AdvanceClaim has committed each claim. Otherwise it also
// blocks the first check of every other grant of that lock, and can fail with a deadlock.
func RunWithClaims(ctx context.Context, database *sql.DB, claimsByLock map[string]fence.Claim, work func(tx *sql.Tx) error) error {
	if len(claimsByLock) == 0 {
		return fmt.Errorf("%w: claimsByLock must not be empty", fence.ErrInvalidArgument)
	}
	return useConnection(ctx, database, func(connection *sql.Conn, settings serverSettings) error {
		checks := make([]claimCheck, 0, len(claimsByLock))
		for _, lock := range slices.Sorted(maps.Keys(claimsByLock)) {
			check, err := prepareCheck(ctx, connection, lock, claimsByLock[lock])
			if err != nil {
				return err
			}
			checks = append(checks, check)
		}
		return runXATransaction(ctx, connection, func(tx *sql.Tx) error {
			for _, check := range checks {
				if err := checkClaim(lockRows{ctx, tx, check.lock}, check, check.claim.Permits); err != nil {
					return err
				}
			}
			if err := work(tx); err != nil {
				return err
			}
			return settings.confirmOrigin(ctx, tx)
		})
	})
}

// runXATransaction commits work in one phase, so no prepared transaction can remain. MySQL ends an ordinary transaction
// at a deadlock or an implicit commit, and commits each later statement without the fence. An XA transaction ends only by its ID.
func runXATransaction(ctx context.Context, connection *sql.Conn, work func(*sql.Tx) error) error {
	// Unlike a sql.Conn, a sql.Tx closes the rows and statements that work leaves open.
	tx, err := connection.BeginTx(ctx, nil)
	if err != nil {
		return fmt.Errorf("begin a fenced transaction: %w", err)
	}
	id, isCommitted := "'meridian-"+rand.Text()+"'", false
	defer func() {
		_ = tx.Rollback() // It only releases connection: MySQL rejects it during the XA transaction.
		if !isCommitted {
			rollBackXATransaction(ctx, connection, id)
		}
	}()
	if err := executeStatements(ctx, tx, "ROLLBACK AND NO CHAIN NO RELEASE", "XA START "+id); err != nil {
		return fmt.Errorf("begin a fenced transaction: %w", err)
	}
	if err := work(tx); err != nil {
		return err
	}
	if err := executeStatements(ctx, tx, "XA END "+id, "XA COMMIT "+id+" ONE PHASE"); err != nil {
		return fmt.Errorf("commit a fenced transaction: %w", err)
	}
	isCommitted = true
	return nil
}

// rollBackXATransaction removes connection from its pool if the transaction may still be open. MySQL then rolls it back.
func rollBackXATransaction(ctx context.Context, connection *sql.Conn, id string) {
	_, _ = connection.ExecContext(ctx, "XA END "+id) // It fails after a deadlock, or if it has already run.
	if _, err := connection.ExecContext(ctx, "XA ROLLBACK "+id); err != nil {
		discardConnection(connection)
	}
}

func executeStatements(ctx context.Context, executor statementExecutor, statements ...string) error {
	for _, statement := range statements {
		if _, err := executor.ExecContext(ctx, statement); err != nil {
			return err
		}
	}
	return nil
}
