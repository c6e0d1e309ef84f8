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
// It fails by a cast, because a holder may lack the privilege for PL/pgSQL's RAISE.
const beginOwnTransaction = `BEGIN ISOLATION LEVEL READ COMMITTED;
	SELECT (CASE WHEN statement_timestamp() <> transaction_timestamp() THEN 'database must not be in a transaction' END)::integer`

// replaceWithAbortedTransaction leaves no savepoint from which the transaction could continue.
const replaceWithAbortedTransaction = `ROLLBACK AND CHAIN; SELECT 'the fencing check has failed'::integer`

// invalidTextRepresentation is the SQLSTATE of those casts.
const invalidTextRepresentation = "22P02"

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
	if failure, ok := errors.AsType[*pgconn.PgError](err); !ok || failure.Code != invalidTextRepresentation {
		_ = tx.Conn().Close(ctx) // The socket is closed even after an error.
	}
	_ = tx.Rollback(ctx) // It fails for a nested tx, whose savepoint is gone. Any other failure closes the connection.
}
