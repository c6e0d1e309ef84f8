package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func buildForcedRelease(callID uint64, token int64) *meridianv1.Request {
	return &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, AcquireId: callID, Name: "job", Token: token}
}

func TestRenewalReportsNoExpiryThatTheSecondaryLacks(t *testing.T) {
	f := newCopyFixture(t)
	granted := f.complete(true, buildAcquire(1, false, "job"))
	isReportedExpired := func() bool {
		request := buildRenewal(1, granted.Incarnation)
		request.SingleUse = true
		response := f.outputs[f.send(true, request)]
		require.Zero(t, response.Renewals[0])
		return !response.Stale
	}
	f.send(false, buildForcedRelease(1, granted.Token))
	require.False(t, isReportedExpired())
	f.synchronize()
	require.True(t, isReportedExpired())
}

func TestRepeatedForcedReleaseOfAHoldSucceeds(t *testing.T) {
	f := newCopyFixture(t)
	token := f.complete(true, buildAcquireWithHold(1)).Token
	f.complete(true, buildRelease(1, token, "job"))
	for range 2 {
		response := f.complete(false, buildForcedRelease(100, token))
		require.Equal(t, statusOK, response.Status)
		require.Equal(t, token, response.State.RetainedToken)
	}
	next := f.takeOver().newLeader()
	next.setFastLease(fastLeaseMilliseconds)
	require.Equal(t, statusOK, next.write(buildForcedRelease(100, token)).Status)
	require.Equal(t, statusNotHeld, next.write(buildForcedRelease(101, token)).Status)
}

func TestRepeatedForcedReleaseOfAHolderSucceedsAndKeepsItsHold(t *testing.T) {
	f := newFixture(t)
	token := f.write(buildAcquireWithHold(1)).Token
	for range 2 {
		require.True(t, f.write(buildForcedRelease(100, token)).State.Held)
	}
	f.apply(f.advanceClock(2 * testTTL)...)
	response := f.write(buildForcedRelease(100, token))
	require.Equal(t, statusOK, response.Status)
	require.Equal(t, token, response.State.Token)
	require.Equal(t, token, f.getLock("job").RetainedToken)
}

// With the current revision, the response would claim that the successor's lock is free at that revision.
func TestRepeatedForcedReleaseOfAnEndedGrantHasNoRevision(t *testing.T) {
	f := newFixture(t)
	token := f.acquire(1, "job").Token
	require.Positive(t, f.write(buildForcedRelease(100, token)).State.Revision)
	f.apply(f.advanceClock(2 * testTTL)...)
	require.Positive(t, f.acquire(2, "job").Token)
	state := f.write(buildForcedRelease(100, token)).State
	require.Equal(t, token, state.Token)
	require.Zero(t, state.Revision)
}

func TestRevokedGrantOutsideTheIndexOutlastsItsValidity(t *testing.T) {
	f, token := newRevokedFixture(t, LatestVersion)
	f.getTable().revokedGrants = nil
	require.Equal(t, statusOK, f.write(buildRelease(1, token, "set/a")).Status)
	f.runFor(testTTL / 2)
	require.Equal(t, statusLocked, f.write(buildAcquire(3, false, "set/a")).Status)
}

// A client of release 0.7.0 sends no acquire_id, and each process uses the same request IDs.
func TestForcedReleaseOfAnotherConnectionIsNoRepetition(t *testing.T) {
	f := newFixture(t)
	token := f.write(buildAcquireWithHold(1)).Token
	request := buildForcedRelease(0, token)
	require.True(t, f.write(request).State.Held)
	f.apply(f.advanceClock(2 * testTTL)...)
	require.Equal(t, token, f.write(request).State.Token, "a retransmission")
	f.connection++
	require.Equal(t, token, f.write(request).State.RetainedToken)
	require.Zero(t, f.getLock("job").RetainedToken)
}
