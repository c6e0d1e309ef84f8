package conformance_test

import (
	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/internal/testutil/relaytest"
	"github.com/cinderholt/meridian/test/conformance/command"
)

var datagramLanguages = []string{"go", "java"}

func checkLostDatagramsAreRepeated(f *fixture) {
	settings, err := f.cluster.GetClientSettings(region)
	require.NoError(f.t, err)
	relay := relaytest.Start(f.t, settings.Endpoints[0])
	f.startDriverWithCopiedFiles([]string{relay.Address})
	session := f.createSession(longTTL, "")
	held := session.callMethod(command.Acquire, f.otherPath).requireSuccess()
	var lastToken int64
	runCycle := func() {
		grant := session.callMethod(command.Acquire, f.path)
		require.Greater(f.t, grant.requireToken(), lastToken)
		lastToken = grant.requireToken()
		grant.callMethod(command.Release).requireSuccess()
	}
	for _, faultPercent := range []int64{100, 30} {
		relay.FaultPercent.Store(0)
		expectedCount := relay.ResponseCount.Load() + 4
		polltest.WaitUntil(f.t, stepTimeout, func() bool {
			runCycle()
			return relay.ResponseCount.Load() >= expectedCount
		})
		relay.FaultPercent.Store(faultPercent)
		for range 5 {
			runCycle()
		}
	}
	require.Positive(f.t, held.getRemaining())
}
