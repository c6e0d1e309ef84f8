package pgfence

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/cinderholt/meridian/fence"
)

// beginOwnTransaction fails inside a transaction, where BEGIN alone only warns. The two
// timestamps are equal only in a transaction's first message.
const beginOwnTransaction = `BEGIN ISOLATION LEVEL READ COMMITTED; DO $$ BEGIN
	IF statement_timestamp() <> transaction_timestamp() THEN RAISE 'database must not be in a transaction'; END IF;
END $$`

// replaceWithAbortedTransaction leaves no savepoint from which the transaction could continue.
const replaceWithAbortedTransaction = `ROLLBACK AND CHAIN; DO $$ BEGIN RAISE 'the fencing check has failed'; END $$`

// raiseException is the SQLSTATE of RAISE.
const raiseException = "P0001"

// runTransaction commits work. That must not end a transaction of the caller, whose later
// statements would not be fenced.
func runTransaction(ctx context.Context, database Database, work func(pgx.Tx) error) error {
	connection, _ := database.(*pgx.Conn)
	if pooled, ok := database.(interface{ Conn() *pgx.Conn }); ok {
		connection = pooled.Conn()
	}
	if connection != nil && !connection.IsClosed() && connection.PgConn().TxStatus() != 'I' {
		return fmt.Errorf("%w: database must not be in a transaction, because the call commits its own", fence.ErrInvalidArgument)
	}
	return pgx.BeginTxFunc(ctx, database, pgx.TxOptions{IsoLevel: pgx.ReadCommitted, BeginQuery: beginOwnTransaction}, work)
}

// abortTransaction rolls tx back. If tx is nested, no enclosing transaction can commit afterwards.
func abortTransaction(ctx context.Context, tx pgx.Tx) {
	_, err := tx.Exec(ctx, replaceWithAbortedTransaction)
	if errors.Is(err, pgx.ErrTxClosed) {
		return // Its connection may have another user by now.
	}
	if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != raiseException {
		_ = tx.Conn().Close(ctx) // The socket is closed even after an error.
	}
	_ = tx.Rollback(ctx) // It fails for a nested tx, whose savepoint is gone. Any other failure closes the connection.
}
