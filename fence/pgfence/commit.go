package pgfence

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// commitAndChain waits until the synchronous standbys, if there are any, have applied
// the commit. It leaves an empty transaction open, for the caller's pgx.Tx to end.
const commitAndChain = `SET LOCAL synchronous_commit = remote_apply; SET LOCAL client_min_messages = warning; COMMIT AND CHAIN`

// commitReplicated commits the transaction on connection, and returns nil only if
// the wait for replication was completed.
//
// If that wait is canceled, PostgreSQL reports a successful commit with a warning.
// pgx passes warnings only to a handler that is fixed when the connection opens, so
// this function reads the protocol messages itself. The warning has no SQLSTATE of
// its own and its text is translated, so every warning counts.
func commitReplicated(ctx context.Context, connection *pgconn.PgConn) (result error) {
	connection.Frontend().SendQuery(&pgproto3.Query{String: commitAndChain})
	err := connection.Frontend().Flush()
	for err == nil {
		var message pgproto3.BackendMessage
		message, err = connection.ReceiveMessage(ctx)
		switch message := message.(type) {
		case *pgproto3.ErrorResponse:
			result = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.NoticeResponse:
			if message.SeverityUnlocalized == "WARNING" {
				result = fmt.Errorf("the commit may not be replicated: %s", message.Message)
			}
		case *pgproto3.ReadyForQuery:
			return result
		}
	}
	// The next user of the connection would receive the unread messages.
	return errors.Join(result, err, connection.Close(ctx))
}
