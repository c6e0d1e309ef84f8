package conformance_test

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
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

// A first response can wait 3 s for a stalled secondary. The periodic renewal would follow it by up to a fifth of
// the TTL, so a session with a random phase would pass one time in four.
func checkLateFirstResponseIsRenewedAtOnce(f *fixture) {
	const ttl = 15 * time.Second
	const interval = ttl / protocol.RenewalsPerTTL
	gateway := f.startInterceptor()
	session := f.createSession(ttl, "")
	acquire := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_ACQUIRE)
	renewal := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_RENEW)
	grant := session.callMethod(command.Acquire, f.path)
	acquire.waitForArrival()
	time.Sleep(interval)
	acquire.sendResponse(&meridianv1.Response{Token: 1, Incarnation: 1, ValidityMs: clock.ToMilliseconds(ttl)})
	grant.requireSuccess()
	f.completeRoundTrip()
	time.Sleep(interval / 4)
	f.completeRoundTrip()
	require.True(f.t, renewal.hasArrived.Load())
}

// A pause of the client or of the test changes single intervals, so their median is compared.
func checkRemoteOwnerIsRenewedMoreOften(f *fixture) {
	const ttl, roundTrip = 6 * time.Second, 100 * time.Millisecond
	gateway := f.startInterceptor()
	acquire := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_ACQUIRE)
	renewal := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_RENEW)
	grant := f.createSession(ttl, "").callMethod(command.Acquire, f.path)
	acquire.waitForArrival()
	time.Sleep(roundTrip)
	acquire.sendResponse(&meridianv1.Response{Token: 1, Incarnation: 1, ValidityMs: clock.ToMilliseconds(ttl)})
	grant.requireSuccess()
	var intervals []time.Duration
	for previousAt := time.Now(); len(intervals) < 6; previousAt = time.Now() {
		renewal.waitForArrival()
		next := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_RENEW)
		time.Sleep(roundTrip)
		renewal.sendResponse(&meridianv1.Response{Renewals: []uint64{1}, ValidityMs: clock.ToMilliseconds(ttl)})
		intervals, renewal = append(intervals, time.Since(previousAt)), next
	}
	intervals = intervals[1:] // The first depends on the random phase.
	slices.Sort(intervals)
	require.Less(f.t, intervals[len(intervals)/2], ttl/protocol.RenewalsPerTTL*5/6)
}
