package conformance_test

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/test/conformance/command"
)

// Every response is at least delay old, so a client that counts from the receive
// time, of the grant or of a renewal, exceeds longTTL - delay.
func checkDeadlineCountsFromSendTime(f *fixture) {
	const delay = time.Second
	session := f.createSession(longTTL, "")
	f.delayResponses(delay)
	grant := session.callMethod(command.Acquire, f.path).requireSuccess()
	f.requireRenewals(grant, longTTL-delay)
	require.LessOrEqual(f.t, f.validateToken(f.path, grant.requireToken()).requireDuration(), longTTL-delay)
}

func checkLossPrecedesNextGrant(f *fixture) {
	grant := f.createSession(longTTL, "").callMethod(command.Acquire, f.path).requireSuccess()
	end := grant.callMethod(command.WaitForEnd)
	f.stallRequests()
	f.stallResponses()

	next := f.acquireAsCompetitor()
	grantedAt := time.Now()
	end.requireError("LOCK_LOST")
	require.Less(f.t, end.finishedAt, grantedAt)
	require.Greater(f.t, next.Token(), grant.requireToken())
	f.restoreLinks()
	f.completeRoundTrip()
}

// The server accepts every renewal, but the responses arrive after the deadline.
func checkLossIsFinal(f *fixture) {
	session := f.createSession(shortTTL, "")
	grant := session.callMethod(command.Acquire, f.path).requireSuccess()
	f.stallResponses()
	grant.callMethod(command.WaitForEnd).requireError("LOCK_LOST")
	f.restoreLinks()
	f.completeRoundTrip()

	require.Zero(f.t, grant.getRemaining())
	grant.callMethodWithText(command.Proclaim, "stale").requireError("LOCK_LOST")
	grant.callMethod(command.Release).requireError("LOCK_LOST")
	lost := f.readState()
	require.Equal(f.t, grant.requireToken(), lost.Token, "a lost lock must expire, not be released")

	require.Greater(f.t, session.callMethod(command.Acquire, f.path).requireToken(), lost.Token)
	require.NotEqual(f.t, lost.SessionId, f.readState().SessionId)
}

// The response that grants the lock arrives when the competitor holds it.
func checkLateResponseIsNotDelivered(f *fixture) {
	// With this TTL the response arrives before a retransmission supersedes it.
	session := f.createSession(time.Second, "")
	f.stallResponses()
	acquisition := session.callMethod(command.TryAcquire, f.path)
	f.waitForTokenAbove(0)
	f.stallRequests()
	f.acquireAsCompetitor()
	f.restoreLinks()
	acquisition.requireError("LOCKED")
}
