package knownissues

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster"
)

func TestReleaseOnExitResumesAfterAnAgentOutage(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("release on exit needs Linux")
	}
	t.Parallel()
	const releaseTimeout = 3 * time.Second
	// A client that leaves a slow gateway finds the agent again.
	isFreed := passesEveryAttempt(func() bool { return isFreedAfterAgentOutage(t, releaseTimeout) })
	expectFailure(t, isFreed, "the election is free within %s of its leader's exit", releaseTimeout)
}

func isFreedAfterAgentOutage(t *testing.T, releaseTimeout time.Duration) bool {
	const path, returnTimeout = "us-east/election", 5 * time.Second
	c := startCluster(t, devcluster.Options{Regions: oneRegion})
	directory, err := os.MkdirTemp("", "agent") //nolint:usetesting // The path of t.TempDir may be too long for a socket.
	require.NoError(t, err)
	t.Cleanup(func() { os.RemoveAll(directory) })
	socketPath := filepath.Join(directory, "socket")
	settings, err := c.GetClientSettings(usEast)
	require.NoError(t, err)
	settings.Endpoints = append(settings.Endpoints, "unix:"+socketPath)
	observer := c.newClient()
	isHeld := func() bool {
		state, err := observer.Get(c.ctx, path, client.WithWaitForAvailability())
		require.NoError(t, err)
		return state.Held
	}
	c.acquireLock("us-east/available")

	leader := c.newCommand("elect", "--wait-for-availability", path, "leader")
	leader.Env = append(leader.Env, settings.FormatEnvironment()...)
	require.NoError(t, leader.Start())
	require.True(t, isMetWithin(stepTimeout, isHeld))
	agent := c.newCommand("agent", "--socket", socketPath)
	require.NoError(t, agent.Start())
	t.Cleanup(func() { _, _ = agent.Process.Kill(), agent.Wait() })
	require.True(t, isMetWithin(stepTimeout, func() bool { _, err := os.Stat(socketPath); return err == nil }))
	time.Sleep(returnTimeout)

	require.NoError(t, leader.Process.Kill())
	require.Error(t, leader.Wait())
	return isMetWithin(releaseTimeout, func() bool { return !isHeld() })
}
