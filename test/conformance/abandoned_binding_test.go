package conformance_test

import (
	"runtime"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/test/conformance/command"
)

// Work that outlasts its elector's shutdown is known to have stopped once the process has exited.
func checkAgentReleasesAnAbandonedSession(f *fixture) {
	const ttl = 10 * time.Second // It is also the shutdown timeout.
	if runtime.GOOS != "linux" {
		f.t.Skip("release on exit needs Linux")
	}
	socketPath := f.newSocketPath()
	f.startAgent(socketPath)
	f.driver = startDriver(f.t, f.driverArguments, []string{"MERIDIAN_ENDPOINTS=unix:" + socketPath})
	leadElection := func(set string, releaseOnExit bool) *call {
		elector := f.sendCommand(command.Command{
			Operation: command.StartElector, Paths: []string{set, "election"}, Text: "leader", DurationMs: ttl.Milliseconds(), ReleaseOnExit: releaseOnExit,
		}).requireSuccess()
		elector.callMethod(command.ReadTerm).requireSuccess()
		return elector
	}
	kept, released := leadElection(f.path+"-kept", false), leadElection(f.path+"-released", true)
	// The session that is abandoned first also expires first.
	keptClosure := kept.callMethod(command.CloseElector)
	time.Sleep(ttl / 5)
	released.callMethod(command.CloseElector).requireError("SHUTDOWN_TIMEOUT")
	keptClosure.requireError("SHUTDOWN_TIMEOUT")
	f.completeRoundTrip()

	f.killProcess()
	_, err := f.competitor.Acquire(f.t.Context(), f.path+"-released/election")
	require.NoError(f.t, err)
	state, err := f.observer.Get(f.t.Context(), f.path+"-kept/election")
	require.NoError(f.t, err)
	require.True(f.t, state.Held, "the election was free only after its expiry")
}
