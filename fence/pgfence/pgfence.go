// Package pgfence fences PostgreSQL transactions. It keeps each lock's high-water
// mark in the table meridian_fence, which is resolved through search_path. All
// holders of a lock must use the same table.
package pgfence

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"github.com/cinderholt/meridian/fence"
)

// Schema is the statement that CreateTable runs, for use in a migration tool.
const Schema = `CREATE TABLE IF NOT EXISTS meridian_fence (
	lock_name text COLLATE "C" PRIMARY KEY,
	token bigint NOT NULL CHECK (token > 0)
)`

// lockSchema serializes CreateTable calls, because concurrent CREATE TABLE IF NOT
// EXISTS statements can fail with a unique violation. The key is "meridian" in ASCII.
const lockSchema = `SELECT pg_advisory_xact_lock(x'6d6572696469616e'::bigint)`

// raiseMark locks the row until the transaction ends. It writes the row even if
// the token is unchanged: above READ COMMITTED, that is what fails a successor
// whose snapshot predates this transaction's commit.
const raiseMark = `INSERT INTO meridian_fence AS mark (lock_name, token) VALUES ($1, $2)
	ON CONFLICT (lock_name) DO UPDATE SET token = GREATEST(mark.token, EXCLUDED.token)
	RETURNING token`

// Database starts transactions. *pgx.Conn and *pgxpool.Pool implement it.
type Database interface {
	BeginTx(ctx context.Context, options pgx.TxOptions) (pgx.Tx, error)
}

var readCommitted = pgx.TxOptions{IsoLevel: pgx.ReadCommitted}

// CreateTable creates meridian_fence if it is missing. Concurrent calls are safe.
func CreateTable(ctx context.Context, database Database) error {
	err := pgx.BeginTxFunc(ctx, database, readCommitted, func(tx pgx.Tx) error {
		_, err := tx.Exec(ctx, lockSchema+";"+Schema)
		return err
	})
	if err != nil {
		return fmt.Errorf("create table meridian_fence: %w", err)
	}
	return nil
}

// Check fences tx. Call it first in the transaction, and not inside a savepoint.
// It waits for other fenced transactions on lock, raises the mark to token, and
// blocks other holders until tx ends. If token is below the mark, it returns
// fence.ErrStaleToken.
//
// On any error it rolls tx back, so a caller that ignores the error cannot commit.
// Under REPEATABLE READ and SERIALIZABLE the error may be a serialization failure
// (SQLSTATE 40001); retry the transaction as usual.
func Check(ctx context.Context, tx pgx.Tx, lock string, token int64) (err error) {
	defer func() {
		if err != nil {
			err = errors.Join(err, tx.Rollback(ctx))
		}
	}()
	if err := fence.CompareToken(lock, token, 0); err != nil {
		return err
	}
	var mark int64
	if err := tx.QueryRow(ctx, raiseMark, lock, token).Scan(&mark); err != nil {
		return fmt.Errorf("raise the high-water mark of lock %q to %d: %w", lock, token, err)
	}
	return fence.CompareToken(lock, token, mark)
}

// Advance commits Check in a transaction of its own. Once it has returned nil, no
// fenced transaction with a lower token can commit. A new holder calls it before
// any read that is not part of a fenced transaction that commits.
func Advance(ctx context.Context, database Database, lock string, token int64) error {
	return pgx.BeginTxFunc(ctx, database, readCommitted, func(tx pgx.Tx) error {
		return Check(ctx, tx, lock, token)
	})
}
