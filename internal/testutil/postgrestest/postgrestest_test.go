package postgrestest

import (
	"context"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
)

func TestServerLifecycle(t *testing.T) {
	server := StartForTest(t)
	connection, err := pgx.Connect(t.Context(), server.URL)
	require.NoError(t, err)
	defer func() { _ = connection.Close(t.Context()) }()
	var addresses string
	require.NoError(t, connection.QueryRow(t.Context(), "SHOW listen_addresses").Scan(&addresses))
	require.Empty(t, addresses)

	require.NoError(t, server.Close())
	require.Error(t, connection.Ping(t.Context()))
	require.NoDirExists(t, server.directory)

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = Start(canceled)
	require.ErrorIs(t, err, context.Canceled)
}
