// Package pgfence fences PostgreSQL transactions. It keeps each lock's high-water
// mark in the table meridian.meridian_fence, whatever the role and its search_path.
package pgfence

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cinderholt/meridian/fence"
)

// These SQLSTATEs show that CreateTable has not run.
const (
	undefinedTable    = "42P01"
	undefinedFunction = "42883"
	undefinedSchema   = "3F000"
)

// unpreparedMode leaves no prepared statement on the server connection, which a
// pooler in transaction mode shares among clients.
const unpreparedMode = pgx.QueryExecModeExec

// Database starts transactions. *pgx.Conn and *pgxpool.Pool implement it.
type Database interface {
	BeginTx(ctx context.Context, options pgx.TxOptions) (pgx.Tx, error)
}

// Check fences tx for an exclusive grant. Call it first in the transaction; inside a savepoint it fails.
// It waits for other fenced transactions on lock, raises the mark to token, and
// blocks other holders until tx ends. If token is below the mark, it returns
// fence.ErrStaleToken. It fails if the server can lose marks, and names the setting.
//
// So that a paused holder does not block its successor, it sets idle_in_transaction_session_timeout
// and tcp_user_timeout to 10 s until tx ends, unless the connection has values for them.
// So that a crash loses no mark, it raises synchronous_commit from off to local.
//
// On any error it rolls back tx and the transactions that enclose it, so a caller
// that ignores the error cannot commit.
// Under REPEATABLE READ and SERIALIZABLE the error may be a serialization failure
// (SQLSTATE 40001); retry the transaction as usual.
func Check(ctx context.Context, tx pgx.Tx, lock string, token int64) error {
	return CheckClaim(ctx, tx, lock, fence.Claim{Token: token})
}

// CheckClaim is Check for a grant of any mode. It waits for and blocks only the transactions of
// conflicting grants, provided that AdvanceClaim has committed claim. Otherwise tx also blocks the
// first check of every other grant of lock.
func CheckClaim(ctx context.Context, tx pgx.Tx, lock string, claim fence.Claim) (err error) {
	defer func() {
		if err != nil {
			abortTransaction(ctx, tx)
		}
	}()
	if err := claim.Validate(lock); err != nil {
		return err
	}
	encodings, err := listNameEncodings(ctx, tx, lock)
	if err != nil {
		return fmt.Errorf("convert lock %q to the database's encoding: %w", lock, err)
	}
	for _, encoding := range encodings {
		if err := checkMark(ctx, tx, lock, encoding, claim); err != nil {
			return err
		}
	}
	return nil
}

func checkMark(ctx context.Context, tx pgx.Tx, lock, encoding string, claim fence.Claim) error {
	statement, arguments := raiseMark, []any{unpreparedMode, lock, claim.Token}
	if !claim.IsExclusive() {
		statement, arguments = raiseModeMarks, append(arguments, claim.Permits, claim.Slot)
	}
	if encoding != "" {
		statement = strings.Replace(statement, "$1", fmt.Sprintf("convert_from($1, $%d)", len(arguments)), 1)
		arguments[1] = []byte(lock)
		arguments = append(arguments, encoding)
	}
	var mark int64
	var isInSavepoint bool
	var rejection *string
	err := tx.QueryRow(ctx, statement, arguments...).Scan(&mark, &isInSavepoint, &rejection)
	switch failure, ok := errors.AsType[*pgconn.PgError](err); {
	case ok && (failure.Code == undefinedTable || failure.Code == undefinedSchema):
		return fmt.Errorf("the table of marks is missing; call pgfence.CreateTable: %w", err)
	case ok && failure.Code == undefinedFunction:
		return fmt.Errorf("the table of marks lacks shared grants and permits; call pgfence.CreateTable as its owner, "+
			"who needs the privilege CREATE on schema meridian: %w", err)
	case err != nil:
		return fmt.Errorf("raise the high-water mark of lock %q to %d: %w", lock, claim.Token, err)
	case isInSavepoint:
		return fmt.Errorf("%w: tx must not be inside a savepoint, whose rollback would undo the check", fence.ErrInvalidArgument)
	case rejection != nil:
		return errors.New(*rejection)
	}
	return fence.CompareToken(lock, claim.Token, mark)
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
	return AdvanceClaim(ctx, database, lock, fence.Claim{Token: token})
}

// AdvanceClaim is Advance for a grant of any mode. Once it has returned nil, no fenced transaction
// of an earlier conflicting grant can commit.
func AdvanceClaim(ctx context.Context, database Database, lock string, claim fence.Claim) error {
	return runTransaction(ctx, database, func(tx pgx.Tx) error {
		if err := CheckClaim(ctx, tx, lock, claim); err != nil {
			return err
		}
		if err := commitReplicated(ctx, tx.Conn().PgConn()); err != nil {
			return fmt.Errorf("commit the high-water mark %d of lock %q: %w", claim.Token, lock, err)
		}
		return nil
	})
}
