package deploy

import (
	"context"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/client/meridiantest"
)

func newSession(t testing.TB, server *meridiantest.Server, options ...client.SessionOption) *client.Session {
	session, err := server.Connect(t).NewSession(options...)
	require.NoError(t, err)
	return session
}

func TestTestServersGrantLocksIndependently(t *testing.T) {
	t.Setenv("MERIDIAN_BINARY", meridianBinary)
	first, second := meridiantest.StartServer(t), meridiantest.StartServer(t, "orders", "test")
	require.Equal(t, []string{"test"}, first.Namespaces)
	for _, server := range []*meridiantest.Server{first, second} {
		for _, namespace := range server.Namespaces {
			_, err := newSession(t, server).TryAcquire(t.Context(), namespace+"/a")
			require.NoError(t, err, "a ready server needs no retry")
			_, err = newSession(t, server).TryAcquire(t.Context(), namespace+"/a")
			require.ErrorIs(t, err, client.ErrLocked)
		}
	}
	_, err := first.Connect(t).Get(t.Context(), "orders/a")
	require.ErrorIs(t, err, client.ErrNotFound)
	response, err := http.Get(first.HTTPURL + "/readyz")
	require.NoError(t, err)
	response.Body.Close()
	require.Equal(t, http.StatusOK, response.StatusCode)
}

func TestStoppedTestServerEndsGrantsAndLeavesNoFile(t *testing.T) {
	temporaryDirectory := t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	t.Setenv("MERIDIAN_BINARY", meridianBinary)
	server := meridiantest.StartServer(t)
	grant, err := newSession(t, server, client.WithTTL(2*time.Second)).Acquire(t.Context(), "test/a")
	require.NoError(t, err)
	require.NoError(t, server.Stop())
	waitUntil(t, func(t *assert.CollectT) { require.ErrorIs(t, context.Cause(grant.Context()), client.ErrLockLost) })
	entries, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestTestServerNamesTheCauseOfAFailedStart(t *testing.T) {
	t.Setenv("MERIDIAN_BINARY", meridianBinary+"-missing")
	_, err := meridiantest.NewServer()
	require.ErrorContains(t, err, "set MERIDIAN_BINARY")

	t.Setenv("MERIDIAN_BINARY", meridianBinary)
	_, err = meridiantest.NewServer("a/b")
	require.ErrorContains(t, err, "--namespace")

	_, port, err := net.SplitHostPort(meridiantest.StartServer(t).Endpoint)
	require.NoError(t, err)
	output, err := newCommand(t, nil, meridianBinary, "test-server", "--port", port).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), port+": bind: address already in use")
}

// BenchmarkTestServer reports the time from the start of the process to its first grant, and the time to stop it.
func BenchmarkTestServer(b *testing.B) {
	b.Setenv("MERIDIAN_BINARY", meridianBinary)
	var slowestStart, slowestStop time.Duration
	for b.Loop() {
		startedAt := time.Now()
		server := meridiantest.StartServer(b)
		session := newSession(b, server)
		grant, err := session.TryAcquire(b.Context(), "test/a")
		require.NoError(b, err)
		grantedAt := time.Now()
		grant.ReleaseAsync(nil)
		require.NoError(b, session.Close(b.Context()))
		require.NoError(b, server.Stop())
		slowestStart, slowestStop = max(slowestStart, grantedAt.Sub(startedAt)), max(slowestStop, time.Since(grantedAt))
	}
	b.ReportMetric(float64(slowestStart.Milliseconds()), "max-start-ms")
	b.ReportMetric(float64(slowestStop.Milliseconds()), "max-stop-ms")
}
