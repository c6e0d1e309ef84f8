package conformance_test

import (
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/test/conformance/command"
)

func checkTryAcquireExcludes(f *fixture) {
	session := f.createSession(longTTL, "")
	grant := session.callMethod(command.TryAcquire, f.path)
	token := grant.requireToken()
	require.Equal(f.t, f.readState().Token, token)
	require.Equal(f.t, token, f.sendQuery(command.Get, f.path).requireToken())
	require.Positive(f.t, f.validateToken(f.path, token).requireDuration())
	session.callMethod(command.TryAcquire, f.path).requireError("LOCKED")
	f.createSession(longTTL, "").callMethod(command.TryAcquire, f.path).requireError("LOCKED")

	grant.callMethod(command.Release).requireSuccess()
	grant.callMethod(command.WaitForEnd).requireError("NOT_HELD")
	f.validateToken(f.path, token).requireError("NOT_HELD")
	nextToken := session.callMethod(command.TryAcquire, f.path).requireToken()
	require.Greater(f.t, nextToken, token)
	grant.callMethod(command.Release).requireSuccess()
	require.Equal(f.t, nextToken, f.readState().Token)
}

func checkWaitersAreGrantedInOrder(f *fixture) {
	session := f.createSession(longTTL, "")
	holder, first := f.queueBehindCompetitor(session)
	canceled := session.callMethod(command.Acquire, f.path)
	f.waitForWaiterCount(2)
	last := session.callMethod(command.Acquire, f.path)
	f.waitForWaiterCount(3)
	canceled.callMethod(command.Cancel)
	canceled.requireError("CANCELED")
	f.waitForWaiterCount(2)

	f.releaseAsCompetitor(holder)
	require.Greater(f.t, first.requireToken(), holder.Token())
	first.callMethod(command.Release).requireSuccess()
	require.Greater(f.t, last.requireToken(), first.requireToken())
}

func checkMultiLockIsAtomic(f *fixture) {
	session, holder := f.createSession(longTTL, ""), f.acquireAsCompetitor()
	session.callMethod(command.TryAcquire, f.otherPath, f.path).requireError("LOCKED")
	grant := session.callMethod(command.Acquire, f.otherPath, f.path)
	f.waitForWaiterCount(1)
	require.Zero(f.t, f.sendQuery(command.Get, f.otherPath).requireToken())

	requireTokens := func(expected int64) {
		for _, path := range []string{f.path, f.otherPath} {
			require.Equal(f.t, expected, f.sendQuery(command.Get, path).requireToken(), path)
		}
	}
	f.releaseAsCompetitor(holder)
	requireTokens(grant.requireToken())
	grant.callMethod(command.Release).requireSuccess()
	requireTokens(0)
}

func checkElection(f *fixture) {
	watch := f.sendQuery(command.Watch, f.path).requireSuccess()
	requireLeader := func(expectedTerm int64, expectedValue string) {
		state := watch.callMethod(command.ReadWatch)
		require.Equal(f.t, expectedTerm, state.requireToken())
		require.Equal(f.t, expectedValue, state.result.Text)
	}
	startCampaign := func(label string) *call {
		return f.createSession(longTTL, label).callMethodWithText(command.Campaign, label+":9000", f.path)
	}
	requireLeader(0, "")
	first := startCampaign("first")
	requireLeader(first.requireToken(), "first:9000")
	second := startCampaign("second")
	f.waitForWaiterCount(1)
	third := startCampaign("third")
	f.waitForWaiterCount(2)

	first.callMethodWithText(command.Proclaim, "first:9001").requireSuccess()
	requireLeader(first.requireToken(), "first:9001")
	first.callMethodWithText(command.Release, "third").requireSuccess()
	requireLeader(third.requireToken(), "third:9000")
	first.callMethodWithText(command.Proclaim, "stale").requireError("NOT_HELD")

	// A client may keep the lock when the successor is unknown, so a plain release follows.
	third.callMethodWithText(command.Release, "unknown").requireError("FAILED_PRECONDITION")
	third.callMethod(command.Release)
	requireLeader(second.requireToken(), "second:9000")
	second.callMethod(command.Release).requireSuccess()
	requireLeader(0, "")
	watch.callMethod(command.Cancel)
	watch.callMethod(command.ReadWatch).requireError("CANCELED")
}

func checkCloseFreesLocks(f *fixture) {
	session := f.createSession(longTTL, "")
	grant := session.callMethod(command.Acquire, f.path).requireSuccess()
	waiter := session.callMethod(command.Acquire, f.path)
	f.waitForWaiterCount(1)

	session.callMethod(command.CloseSession).requireSuccess()
	require.False(f.t, f.readState().Held)
	grant.callMethod(command.WaitForEnd).requireError("CLOSED")
	waiter.requireError("CLOSED")
	session.callMethod(command.Acquire, f.path).requireError("CLOSED")
}

func checkInvalidInput(f *fixture) {
	session := f.createSession(longTTL, "")
	oversized := strings.Repeat("x", protocol.MaxFrameSize)
	for _, paths := range [][]string{
		{}, {"no-slash"}, {region + "/"}, {"UPPER/name"}, {f.path + "\n"}, {f.path + oversized}, {f.path, f.path}, {f.path, "other/name"},
	} {
		session.callMethod(command.Acquire, paths...).requireError("INVALID_ARGUMENT")
	}
	session.callMethodWithText(command.Campaign, oversized, f.path).requireError("INVALID_ARGUMENT")
	session.callMethod(command.Acquire, "unknown/name").requireError("NOT_FOUND")
	f.sendCommand(command.Command{Operation: command.CreateSession, DurationMs: 999}).requireError("INVALID_ARGUMENT")
	f.createSession(time.Hour, "").callMethod(command.Acquire, f.path).requireError("INVALID_ARGUMENT")
	session.callMethod(command.TryAcquire, f.path).requireSuccess()
}

func checkForcedReleaseEndsGrant(f *fixture) {
	grant := f.createSession(longTTL, "").callMethod(command.Acquire, f.path)
	_, err := f.observer.ForceRelease(f.t.Context(), f.path, grant.requireToken())
	require.NoError(f.t, err)
	grant.callMethod(command.WaitForEnd).requireError("LOCK_LOST")
}
