package lockstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/regional/lockstate/statepb"
)

// acquireSingleUse sends an acquisition of session 2.
func (f *fixture) acquireSingleUse(acquireID uint64, names ...string) *meridianv1.Response {
	request := buildAcquire(2, true, names...)
	request.AcquireId, request.SingleUse = acquireID, true
	return f.write(request)
}

// repeatOpenCall sends the acquisition of "open" throughout duration, and applies the leader's timeouts.
func (f *fixture) repeatOpenCall(duration time.Duration) {
	const interval = 20 * time.Millisecond
	for range duration / interval {
		require.Equal(f.t, statusQueued, f.acquireSingleUse(2, "open").Status)
		f.apply(f.advanceClock(interval)...)
	}
}

// newUnclaimedGrant grants "a" and "b" to acquisition 1 of session 2, which also waits for "open". Session 3 is next for "a".
func newUnclaimedGrant(t *testing.T, version uint32) *fixture {
	f := newFixture(t)
	f.state.version = version
	f.acquire(1, "a")
	f.acquire(1, "open")
	f.acquireSingleUse(1, "a", "b")
	f.acquireSingleUse(2, "open")
	f.repeatAcquire(3)
	f.releaseHolder("a")
	return f
}

func TestActiveSessionLosesOnlyItsUnclaimedGrant(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		f := newUnclaimedGrant(t, unclaimedGrantVersion)
		require.Empty(t, f.events, "no event has the token")
		require.Equal(t, 1, f.resyncCount)
		if changesLeader {
			f.repeatOpenCall(probeTimeout)
			f = f.newFollower()
			f.state.StartLeading(f.context.Now)
		}
		f.repeatOpenCall(claimTimeout - scanInterval)
		require.Equal(t, statusRetry, f.read(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_GET, Name: "b"}).Status)
		f.repeatOpenCall(2 * scanInterval)
		require.Equal(t, statusOK, f.repeatAcquire(3).Status)
		require.False(t, f.getLock("b").Held)
		require.Equal(t, meridianv1.Status_STATUS_NOT_HELD, f.acquireSingleUse(1, "a", "b").Status)
	}
}

func TestClaimedGrantIsNeverWithdrawn(t *testing.T) {
	for _, claimedNames := range [][]string{{"a", "b"}, {"b"}} {
		f := newUnclaimedGrant(t, unclaimedGrantVersion)
		revision := f.getLock("open").Revision
		grant := f.acquireSingleUse(1, claimedNames...)
		require.Greater(t, grant.Token, revision)
		sessions := f.getTable().buildSessionList([]sessionSlot{f.getTable().findSession(2)})
		f.apply(&statepb.Command{Kind: &statepb.Command_WithdrawUnclaimed{WithdrawUnclaimed: &statepb.ClaimTimeout{Sessions: sessions, MaxToken: grant.Token}}},
			&statepb.Command{Kind: &statepb.Command_Disconnect{Disconnect: sessions}})
		require.Equal(t, grant.Token, f.getLock("a").Token)
		require.Equal(t, grant.Token, f.acquireSingleUse(1, "a", "b").Token)
	}
}

func TestLaterGrantHasItsOwnClaimTimeout(t *testing.T) {
	f := newUnclaimedGrant(t, unclaimedGrantVersion)
	f.repeatOpenCall(claimTimeout - scanInterval/2)
	f.releaseHolder("open")
	f.apply(f.advanceClock(scanInterval)...)
	require.False(t, f.getLock("b").Held)
	require.Equal(t, statusOK, f.acquireSingleUse(2, "open").Status)
}

func TestSlowSenderMissesOnlyOneClaim(t *testing.T) {
	f := newUnclaimedGrant(t, unclaimedGrantVersion)
	f.apply(f.advanceClock(claimTimeout)...)
	require.False(t, f.getLock("b").Held)
	f.acquireSingleUse(2, "open")
	f.releaseHolder("open")
	f.apply(f.advanceClock(2 * claimTimeout)...)
	require.Equal(t, statusOK, f.acquireSingleUse(2, "open").Status)
}

func TestUnclaimedGrantIsAlsoProbedAtTheSenderOfItsAcquisition(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "a")
	f.acquireSingleUse(1, "a", "b")
	f.connection++
	f.acquireSingleUse(2, "other")
	f.releaseHolder("a")
	require.Equal(t, 2, f.resyncCount)
}

func TestEarlierVersionHasNoUnclaimedGrants(t *testing.T) {
	require.True(t, newUnclaimedGrant(t, unclaimedGrantVersion-1).getLock("a").GetHeld())
}

// A replica of the previous release ignores these fields, and all replicas of a group must have the same state.
func TestImportDropsTheWaiterFieldsOfALaterVersion(t *testing.T) {
	f := newUnclaimedGrant(t, unclaimedGrantVersion)
	source, imported := f.getTable(), newTable()
	source.addSkippedTurn(waiterKey{session: source.findSession(3), lock: source.findLock("a")})
	source.sessions.edit(source.findSession(3)).isUnresponsive = true
	require.NoError(t, imported.loadRecords(encodeChanges(t, source.Capture(), &TableCapture{}), unclaimedGrantVersion-1))
	require.False(t, imported.isTentative(imported.findLock("a")))
	record := imported.sessions.get(imported.findSession(3))
	require.False(t, record.isUnresponsive)
	require.Zero(t, record.skippedTurns)
}
