package conformance_test

import (
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/test/conformance/command"
)

func checkIdleNamespaceSessionIsNotRenewed(f *fixture) {
	gateway := f.startInterceptor()
	session := f.createSession(longTTL, "")
	session.callMethod(command.Acquire, f.path).requireSuccess().callMethod(command.Release).requireSuccess()
	// A renewal that became due during the release may still be on its way.
	time.Sleep(5 * pollInterval)
	f.completeRoundTrip()
	renewal := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_RENEW)
	time.Sleep(longTTL / 2)
	require.False(f.t, renewal.hasArrived.Load())

	grant := session.callMethod(command.Acquire, f.path).requireSuccess()
	renewal.waitForArrival()
	f.requireRenewals(grant, longTTL)
}
