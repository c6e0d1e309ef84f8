package conformance_test

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/test/conformance/command"
)

func checkMinimumHold(f *fixture) {
	acquire := func(operation command.Operation, path string, minHold time.Duration) *call {
		session := f.createSession(longTTL, "")
		return f.sendCommand(command.Command{Operation: operation, Target: session.input.ID, Paths: []string{path}, DurationMs: minHold.Milliseconds()})
	}
	grant := acquire(command.TryAcquire, f.path, time.Hour)
	token := grant.requireToken()
	grant.callMethod(command.Release).requireSuccess()
	require.Equal(f.t, token, f.readState().RetainedToken)
	acquire(command.TryAcquire, f.path, time.Hour).requireError("LOCKED")

	startedAt := time.Now()
	grant = acquire(command.Acquire, f.otherPath, time.Second)
	grant.requireToken()
	grant.callMethod(command.Release).requireSuccess()
	acquire(command.Acquire, f.otherPath, 0).requireToken()
	require.GreaterOrEqual(f.t, time.Since(startedAt), time.Second)
}
