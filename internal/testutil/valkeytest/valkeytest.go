// Package valkeytest runs a temporary Valkey server, which listens on a Unix socket and syncs each write, as the fence requires.
package valkeytest

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

// StartForTest returns a client of a server that stops when the test ends. flags are those of
// valkey-server. If that is not installed it skips the test, or fails it if the environment has CI=true.
func StartForTest(t testing.TB, flags ...string) *redis.Client {
	t.Helper()
	program, err := exec.LookPath("valkey-server")
	if err != nil && os.Getenv("CI") != "true" {
		t.Skip(err)
	}
	require.NoError(t, err)
	directory, err := os.MkdirTemp("/tmp", "meridian-valkey-") //nolint:usetesting // A socket's path must be short.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })

	socket := filepath.Join(directory, "socket")
	flags = append([]string{
		"--port", "0", "--unixsocket", socket, "--save", "", "--appendonly", "yes", "--appendfsync", "always",
		"--loglevel", "warning",
	}, flags...)
	server := exec.CommandContext(t.Context(), program, flags...)
	server.Dir, server.Stdout = directory, t.Output()
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of t has killed it.
	polltest.WaitUntil(t, time.Minute, func() bool {
		_, err := os.Stat(socket)
		return err == nil
	})
	client := redis.NewClient(&redis.Options{Network: "unix", Addr: socket, ReadTimeout: time.Minute})
	t.Cleanup(func() { _ = client.Close() })
	polltest.WaitUntil(t, time.Minute, func() bool { return client.Ping(t.Context()).Err() == nil })
	if !slices.Contains(flags, "--cluster-enabled") && !slices.Contains(flags, "--replicaof") {
		require.NoError(t, client.Set(t.Context(), "meridian:fence:", 1, 0).Err()) // This is the fence's set-up.
	}
	return client
}
