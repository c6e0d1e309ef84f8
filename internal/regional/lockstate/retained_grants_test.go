package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/legacytable"
)

// newRevokedFixture has a revoked grant of session 1 that was just validated, and session 2 as its waiter.
func newRevokedFixture(t *testing.T, version uint32) (f *fixture, token int64) {
	f = newFixture(t)
	f.setVersion(version)
	token = f.acquire(1, "set/a").Token
	f.pollFor(time.Second)
	f.acquire(2, "set/a")
	require.NotZero(t, f.validateElection(token))
	require.Equal(t, statusOK, f.revokeElection(token, ""))
	return f, token
}

// getElectionHolderAfter keeps session 2 alive for duration, and returns the holder's session ID or 0.
func (f *fixture) getElectionHolderAfter(duration time.Duration) uint64 {
	const interval = 100 * time.Millisecond
	for range duration / interval {
		f.answerProbe(2)
		f.apply(f.advanceClock(interval)...)
		f.reclaim(100)
	}
	f.answerProbe(2)
	return f.getLock("set/a").SessionId
}

func TestReleaseOfARevokedGrantOutlastsItsValidity(t *testing.T) {
	for _, operation := range []meridianv1.Operation{meridianv1.Operation_OPERATION_RELEASE, meridianv1.Operation_OPERATION_CANCEL, meridianv1.Operation_OPERATION_CLOSE_SESSION} {
		runWithBothRules(t, operation.String(), func(t *testing.T, version uint32) {
			f, token := newRevokedFixture(t, version)
			for range 2 {
				require.Contains(t, []meridianv1.Status{statusOK, statusExpired},
					f.write(&meridianv1.Request{Operation: operation, SessionId: 1, Name: "set/a", Token: token, AcquireId: 1}).Status)
			}
			validation := f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_VALIDATE_TOKEN, Name: "set/a", Token: token})
			require.Equal(t, meridianv1.Status_STATUS_NOT_HELD, validation.Status)
			forcedRelease := f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_FORCE_RELEASE, Name: "set/a", Token: token})
			require.Equal(t, meridianv1.Status_STATUS_NOT_HELD, forcedRelease.Status)
			require.Equal(t, statusLocked, f.write(buildAcquire(3, false, "set/a")).Status)
			require.Zero(t, f.getElectionHolderAfter(testTTL))
			require.Equal(t, statusOK, f.revokeElection(token, ""), "the revocation is still in progress")
			require.EqualValues(t, 2, f.getElectionHolderAfter(2500*time.Millisecond))
			require.Equal(t, meridianv1.Status_STATUS_NOT_HELD, f.revokeElection(token, ""))
			require.Zero(t, f.getTable().RevokedLockCount)
		})
	}
}

func TestDueRevocationPassesOnPromptly(t *testing.T) {
	runWithBothRules(t, "", func(t *testing.T, version uint32) {
		f, token := newRevokedFixture(t, version)
		require.Equal(t, []int64{token}, f.pollFor(testTTL+3*time.Second))
		f.releaseHolder("set/a")
		require.EqualValues(t, 2, f.getElectionHolderAfter(100*time.Millisecond))
	})
}

func TestPreviousVersionRetainsNoGrant(t *testing.T) {
	f, _ := newRevokedFixture(t, legacytable.RetainedGrantVersion-1)
	f.releaseHolder("set/a")
	require.EqualValues(t, 2, f.getElectionHolderAfter(0))
}

func TestNewLeaderExpiresARetainedGrantAfterItsValidity(t *testing.T) {
	runWithBothRules(t, "", func(t *testing.T, version uint32) {
		for _, loadsSnapshot := range []bool{false, true} {
			leader, _ := newRevokedFixture(t, version)
			leader.releaseHolder("set/a")
			follower := newFixture(t)
			follower.setVersion(version)
			if follower.catchUpWith(leader); loadsSnapshot {
				follower = leader.newFollower()
			}
			require.Equal(t, encodeSnapshot(t, leader.state), encodeSnapshot(t, follower.state))
			follower.lastRequestID = leader.lastRequestID
			now := follower.context.Now
			ages, _ := follower.state.ListAges(nil, false, now)
			follower.state.StartLeading(now)
			follower.state.CountVoterAges(ages, 0, 3, now)
			require.Zero(t, follower.getElectionHolderAfter(testTTL))
			require.EqualValues(t, 2, follower.getElectionHolderAfter(2500*time.Millisecond))
		}
	})
}

func TestUpgradeKeepsARetainedGrant(t *testing.T) {
	f, _ := newRevokedFixture(t, CurrentRulesVersion-1)
	f.releaseHolder("set/a")
	f.upgrade()
	require.Zero(t, f.getElectionHolderAfter(testTTL))
	require.EqualValues(t, 2, f.getElectionHolderAfter(2500*time.Millisecond))
}

func TestMovesDoNotRestartTheWaitForAValidity(t *testing.T) {
	f, _ := newRevokedFixture(t, LatestVersion)
	f.releaseHolder("set/a")
	require.Zero(t, f.getElectionHolderAfter(testTTL/2))
	f.freezeForMove("remote")
	f = f.transferTable()
	require.Zero(t, f.getElectionHolderAfter(testTTL/2+2*time.Second))
	require.EqualValues(t, 2, f.getElectionHolderAfter(500*time.Millisecond))
}
