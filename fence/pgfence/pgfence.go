// Package pgfence fences PostgreSQL transactions. It keeps each lock's high-water
// mark in the table meridian_fence. A database has one such table, in any schema,
// and every role uses it regardless of search_path.
package pgfence

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/cinderholt/meridian/fence"
)

// raiseMark locks the row until the transaction ends. It writes the row even if
// the token is unchanged: above READ COMMITTED, that is what fails a successor
// whose snapshot predates this transaction's commit. Its second result detects a
// savepoint, in which a row gets another ID than the transaction's 32 low bits.
const raiseMark = `INSERT INTO %s AS mark (lock_name, token) VALUES ($1, $2) ` + keepHigherMark + `
	RETURNING token, xmin::text::bigint <> mod(txid_current(), 4294967296)`

// unpreparedMode leaves no prepared statement on the server connection, which a
// pooler in transaction mode shares among clients.
const unpreparedMode = pgx.QueryExecModeExec

// Database starts transactions. *pgx.Conn and *pgxpool.Pool implement it.
type Database interface {
	BeginTx(ctx context.Context, options pgx.TxOptions) (pgx.Tx, error)
}

// Check fences tx. Call it first in the transaction; inside a savepoint it fails.
// It waits for other fenced transactions on lock, raises the mark to token, and
// blocks other holders until tx ends. If token is below the mark, it returns
// fence.ErrStaleToken.
//
// On any error it rolls back tx and the transactions that enclose it, so a caller
// that ignores the error cannot commit.
// Under REPEATABLE READ and SERIALIZABLE the error may be a serialization failure
// (SQLSTATE 40001); retry the transaction as usual.
func Check(ctx context.Context, tx pgx.Tx, lock string, token int64) (err error) {
	defer func() {
		if err != nil {
			abortTransaction(ctx, tx)
		}
	}()
	if err := fence.CompareToken(lock, token, 0); err != nil {
		return err
	}
	table, err := findTable(ctx, tx)
	if err != nil {
		return err
	}
	encodings, err := listNameEncodings(ctx, tx, lock)
	if err != nil {
		return fmt.Errorf("convert lock %q to the database's encoding: %w", lock, err)
	}
	for _, encoding := range encodings {
		if err := checkMark(ctx, tx, table, lock, encoding, token); err != nil {
			return err
		}
	}
	return nil
}

func checkMark(ctx context.Context, tx pgx.Tx, table, lock, encoding string, token int64) error {
	statement, arguments := raiseMark, []any{unpreparedMode, lock, token}
	if encoding != "" {
		statement, arguments = strings.Replace(raiseMark, "$1", "convert_from($1, $3)", 1), []any{unpreparedMode, []byte(lock), token, encoding}
	}
	var mark int64
	var isInSavepoint bool
	if err := tx.QueryRow(ctx, fmt.Sprintf(statement, table), arguments...).Scan(&mark, &isInSavepoint); err != nil {
		return fmt.Errorf("raise the high-water mark of lock %q to %d: %w", lock, token, err)
	}
	if isInSavepoint {
		return fmt.Errorf("%w: tx must not be inside a savepoint, whose rollback would undo the check", fence.ErrInvalidArgument)
	}
	return fence.CompareToken(lock, token, mark)
}

// Advance commits Check in a transaction of its own. Once it has returned nil, no
// fenced transaction with a lower token can commit. A new holder calls it before
// any read that is not part of a fenced transaction that commits. It fails if database
// is in a transaction.
//
// The mark is then on disk, and the synchronous standbys that acknowledged it have
// applied it, regardless of synchronous_commit. After an error other than
// fence.ErrStaleToken the mark may or may not be raised; call Advance again.
func Advance(ctx context.Context, database Database, lock string, token int64) error {
	return runTransaction(ctx, database, func(tx pgx.Tx) error {
		if err := Check(ctx, tx, lock, token); err != nil {
			return err
		}
		if err := commitReplicated(ctx, tx.Conn().PgConn()); err != nil {
			return fmt.Errorf("commit the high-water mark %d of lock %q: %w", token, lock, err)
		}
		return nil
	})
}
