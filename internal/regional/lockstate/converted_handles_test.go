package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// freezeConvertedSessions upgrades a table with two HTTP sessions, of which only the first has sent an ACQUIRE, and then freezes it.
func freezeConvertedSessions(t *testing.T) (f *fixture, renewal *meridianv1.Request) {
	f = newLegacyFixture(t)
	acquire := buildAcquire(1, false, "lock")
	acquire.SingleUse, acquire.AcquireId = true, 1
	renewal = buildRenewal(1, f.write(acquire).Incarnation)
	opened := f.write(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_OPEN_SESSION, SessionId: 2})
	renewal.SingleUse, renewal.SessionIds, renewal.Incarnations = true, []uint64{1, 2}, append(renewal.Incarnations, opened.Incarnation)
	f.upgrade()
	f.freezeForMove("remote")
	f.getTable().Namespace.Move.RecordsSource = true
	return f, renewal
}

func TestFrozenSourceRenewsAConvertedHTTPSession(t *testing.T) {
	source, renewal := freezeConvertedSessions(t)
	destination := source.transferTable().getTable()
	response := source.read(renewal)
	require.Equal(t, statusOK, response.Status)
	require.NotZero(t, response.Renewals[0])
	require.NotZero(t, response.ValidityMs)
	require.True(t, destination.Sessions.Get(destination.FindSession(1)).HasHandle, "the destination must delay its close")
}

func TestFrozenSourceRenewsNoSessionThatTheDestinationMayClose(t *testing.T) {
	source, renewal := freezeConvertedSessions(t)
	source.transferTable()
	response := source.read(renewal)
	require.Len(t, response.Renewals, 2)
	require.Zero(t, response.Renewals[1])
	require.True(t, response.Stale, "the session has not expired")
}
