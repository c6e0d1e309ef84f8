package conformance_test

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/test/conformance/command"
)

// staleWaiterTime makes the next grant to an unresponsive waiter tentative.
const staleWaiterTime = 600 * time.Millisecond

// queuedTimes covers a grant that is final at once, and one that follows a probe.
var queuedTimes = []time.Duration{0, staleWaiterTime}

func checkRetryReturnsSameToken(f *fixture) {
	session := f.createSession(longTTL, "")
	// The namespace session is unconfirmed in the first iteration, and confirmed in the second.
	for range 2 {
		f.stallResponses()
		grant := session.callMethod(command.TryAcquire, f.path)
		expected := f.waitForTokenAbove(0)
		f.dropConnections()
		require.Equal(f.t, expected, grant.requireToken())
		grant.callMethod(command.Release).requireSuccess()
	}
}

func checkLostEventIsRecovered(f *fixture) {
	gateway := f.startInterceptor()
	for _, queuedTime := range queuedTimes {
		holder, acquisition := f.queueBehindCompetitor(f.createSession(longTTL, ""))
		time.Sleep(queuedTime)
		gateway.dropGrants()
		f.releaseAsCompetitor(holder)
		expected := f.waitForTokenAbove(holder.Token())
		gateway.dropConnections()
		require.Equal(f.t, expected, acquisition.requireToken())
		acquisition.callMethod(command.Release).requireSuccess()
	}
}

func checkRetriedReleaseKeepsNextHolder(f *fixture) {
	session := f.createSession(longTTL, "")
	first := session.callMethod(command.Acquire, f.path).requireSuccess()
	second := session.callMethod(command.Acquire, f.path)
	f.waitForWaiterCount(1)
	time.Sleep(staleWaiterTime) // The release is a command of the waiter's session, so the grant needs no probe.
	f.stallResponses()
	release := first.callMethod(command.Release)
	expected := f.waitForTokenAbove(first.requireToken())
	require.Zero(f.t, first.getRemaining(), "a grant must end before its release is sent")

	f.dropConnections()
	release.requireSuccess()
	require.Equal(f.t, expected, second.requireToken())
	require.Equal(f.t, expected, f.readState().Token)
}

// The server grants the lock, the client cancels without knowing that, and the
// first CANCEL is lost. The session lives on, so only a CANCEL can free the lock.
func checkCancelRacesGrant(f *fixture) {
	gateway := f.startInterceptor()
	session := f.createSession(longTTL, "")
	other := session.callMethod(command.Acquire, f.otherPath).requireSuccess()
	for _, queuedTime := range queuedTimes {
		holder, acquisition := f.queueBehindCompetitor(session)
		time.Sleep(queuedTime)
		gateway.dropGrants()
		f.releaseAsCompetitor(holder)
		token := f.waitForTokenAbove(holder.Token())
		cancellation := gateway.interceptNextRequest(meridianv1.Operation_OPERATION_CANCEL)
		acquisition.callMethod(command.Cancel)
		acquisition.requireError("CANCELED")
		cancellation.waitForArrival()

		gateway.dropConnections()
		successor := f.acquireAsCompetitor()
		require.Greater(f.t, successor.Token(), token)
		f.releaseAsCompetitor(successor)
	}
	require.Positive(f.t, other.getRemaining())
}

func checkReconnectKeepsState(f *fixture) {
	session := f.createSession(longTTL, "")
	grant := session.callMethod(command.Acquire, f.path).requireSuccess()
	waiter := session.callMethod(command.Acquire, f.path)
	f.waitForWaiterCount(1)
	watch := f.sendQuery(command.Watch, f.path).requireSuccess()
	require.Equal(f.t, grant.requireToken(), watch.callMethod(command.ReadWatch).requireToken())
	change := watch.callMethod(command.ReadWatch)

	f.dropConnections()
	f.requireRenewals(grant, longTTL)
	require.Equal(f.t, grant.requireToken(), f.readState().Token)
	grant.callMethod(command.Release).requireSuccess()
	require.Equal(f.t, waiter.requireToken(), change.requireToken(), "a resumed watch must not repeat a state")
}

// Each gateway in turn is the only one that answers. The others close nothing.
func checkFailoverKeepsLocks(f *fixture) {
	grant := f.createSession(longTTL, "").callMethod(command.Acquire, f.path).requireSuccess()
	for index := range f.proxies {
		others := slices.Concat(f.proxies[:index], f.proxies[index+1:])
		others.stallRequests()
		others.stallResponses()
		f.proxies[index : index+1].restoreLinks()
		require.Equal(f.t, grant.requireToken(), f.sendQuery(command.Get, f.path).requireToken())
	}
	f.requireRenewals(grant, longTTL)
}

func checkOutageIsReported(f *fixture) {
	session := f.createSession(longTTL, "")
	f.stallRequests()
	f.stallResponses()
	read := f.sendQuery(command.Get, f.path)
	session.callMethod(command.TryAcquire, f.path).requireError("UNAVAILABLE")
	read.requireError("UNAVAILABLE")
	f.dropConnections()
	session.callMethod(command.TryAcquire, f.path).requireSuccess()
}
