package conformance_test

import (
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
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

// The client starts on a gateway, whose connection never fails. The first agent has another identity.
func checkClientReturnsToItsAgent(f *fixture) {
	if runtime.GOOS != "linux" {
		f.t.Skip("release on exit needs Linux")
	}
	const ttl, foreignAgentDuration = 15 * time.Second, 2500 * time.Millisecond
	socketPath, directory := f.newSocketPath(), f.t.TempDir()
	require.NoError(f.t, os.CopyFS(directory, os.DirFS(f.cluster.CertificateDirectory())))
	require.NoError(f.t, pki.IssueClientCertificate(directory, "other-agent", time.Hour))
	settings, err := f.cluster.GetClientSettings(region)
	require.NoError(f.t, err)
	gateway := startObservedRelay(f.t, settings.Endpoints[0])
	settings.Endpoints = []string{gateway.address, "unix:" + socketPath}
	f.driver = startDriver(f.t, f.driverArguments, settings.FormatEnvironment())
	session := f.sendCommand(command.Command{Operation: command.CreateSession, DurationMs: ttl.Milliseconds(), ReleaseOnExit: true})
	session.requireSuccess().callMethod(command.Acquire, f.path).requireSuccess()

	stopAgent := f.startAgent(socketPath, "--cert-file", pki.GetCertificatePath(directory, "other-agent"), "--key-file", pki.GetKeyPath(directory, "other-agent"))
	polltest.WaitUntil(f.t, ttl, func() bool { _, err := os.Stat(socketPath); return err == nil })
	time.Sleep(foreignAgentDuration)
	require.NotZero(f.t, gateway.openCount.Load(), "the client has moved to an agent with another identity")
	stopAgent()

	f.startAgent(socketPath)
	polltest.WaitUntil(f.t, ttl, func() bool { return gateway.openCount.Load() == 0 })
	f.completeRoundTrip()
	require.True(f.t, f.readState().Held)
	f.killProcess()
	killedAt := time.Now()
	f.acquireAsCompetitor()
	require.Less(f.t, time.Since(killedAt), ttl*2/3, "the lock expired instead of being released on exit")
}

// observedRelay forwards connections to a gateway, and counts those that their client has not closed.
type observedRelay struct {
	address   string
	openCount atomic.Int32
}

func startObservedRelay(t *testing.T, target string) *observedRelay {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	relay := &observedRelay{address: listener.Addr().String()}
	forward := func(client net.Conn) {
		defer client.Close()
		if gateway, err := net.Dial("tcp", target); err == nil {
			defer gateway.Close()
			relay.openCount.Add(1)
			defer relay.openCount.Add(-1)
			go func() { _, _ = io.Copy(client, gateway) }()
			_, _ = io.Copy(gateway, client)
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forward(client)
		}
	}()
	return relay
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
