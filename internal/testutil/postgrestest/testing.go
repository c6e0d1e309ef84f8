package postgrestest

import (
	"context"
	"errors"
	"os"
	"testing"
)

// StartForTest starts a server that is closed when the test ends. If PostgreSQL is
// not installed it skips the test, or fails it if the environment has CI=true.
func StartForTest(t testing.TB) *Server {
	t.Helper()
	return RunForTest(t, Start)
}

// RunForTest is StartForTest for the server that start returns.
func RunForTest(t testing.TB, start func(context.Context) (*Server, error)) *Server {
	t.Helper()
	server, err := start(t.Context())
	if errors.Is(err, ErrNotInstalled) && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := server.Close(); err != nil {
			t.Error(err)
		}
	})
	return server
}
