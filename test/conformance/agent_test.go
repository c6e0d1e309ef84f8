package conformance_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/test/conformance/command"
)

// The agent restarts between the two acquisitions, so the client must bind the first session again.
func checkAgentReleasesOnExit(f *fixture) {
	const ttl = 15 * time.Second
	if runtime.GOOS != "linux" {
		f.t.Skip("release on exit needs Linux")
	}
	socketPath, keptPath := f.newSocketPath(), f.path+"/kept"
	stopAgent := f.startAgent(socketPath)
	f.driver = startDriver(f.t, f.driverArguments, []string{"MERIDIAN_ENDPOINTS=unix:" + socketPath})
	released := command.Command{Operation: command.CreateSession, DurationMs: ttl.Milliseconds(), ReleaseOnExit: true}
	f.sendCommand(released).requireSuccess().callMethod(command.Acquire, f.path).requireSuccess()
	stopAgent()
	f.startAgent(socketPath)
	f.sendCommand(released).requireSuccess().callMethod(command.Acquire, f.otherPath).requireSuccess()
	// Its TTL is shorter, so it is still held below only if the others were released before their expiry.
	f.createSession(longTTL, "").callMethod(command.Acquire, keptPath).requireSuccess()
	leadElection := func(set string, ttl time.Duration, releaseOnExit bool) (path string) {
		f.sendCommand(command.Command{
			Operation: command.StartElector, Paths: []string{set, "election"}, Text: "leader", DurationMs: ttl.Milliseconds(), ReleaseOnExit: releaseOnExit,
		}).requireSuccess().callMethod(command.ReadTerm).requireSuccess()
		return set + "/election"
	}
	releasedElection, keptElection := leadElection(f.path+"-released", ttl, true), leadElection(f.path+"-kept", longTTL, false)

	f.killProcess()
	_, err := f.competitor.AcquireAll(f.t.Context(), []string{f.path, f.otherPath, releasedElection})
	require.NoError(f.t, err)
	for _, path := range []string{keptPath, keptElection} {
		state, err := f.observer.Get(f.t.Context(), path)
		require.NoError(f.t, err)
		require.True(f.t, state.Held, "%s was released on exit by default", path)
	}
}

func checkRejectedAgentEndsWaits(f *fixture) {
	directory, socketPath := f.t.TempDir(), f.newSocketPath()
	require.NoError(f.t, pki.CreateAuthority(directory))
	stopAgent := f.startAgent(socketPath)
	f.driver = startDriver(f.t, f.driverArguments, []string{"MERIDIAN_ENDPOINTS=unix:" + socketPath})
	_, acquisition := f.queueBehindCompetitor(f.createSession(longTTL, ""))
	stopAgent()
	f.startAgent(socketPath, "--ca-file", filepath.Join(directory, "ca.crt"))
	acquisition.requireError("UNAVAILABLE")
	f.killProcess() // Its CLOSE_SESSION could not be sent.
}

func (f *fixture) newSocketPath() string {
	directory, err := os.MkdirTemp("", "agent") // The path of t.TempDir may be too long for a socket.
	require.NoError(f.t, err)
	f.t.Cleanup(func() { os.RemoveAll(directory) })
	return filepath.Join(directory, "socket")
}

func (f *fixture) startAgent(socketPath string, flags ...string) (stop func()) {
	settings, err := f.cluster.GetClientSettings(region)
	require.NoError(f.t, err)
	agent := exec.Command(f.binary, append([]string{"agent", "--socket", socketPath}, flags...)...)
	agent.Env = append(os.Environ(), settings.FormatEnvironment()...)
	require.NoError(f.t, agent.Start())
	stop = func() { _, _ = agent.Process.Kill(), agent.Wait() }
	f.t.Cleanup(stop)
	return stop
}
