package lockstate

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDelayedRenewalDoesNotRouteEventsToTheOldConnection(t *testing.T) {
	f := newFixture(t)
	f.acquire(1, "book")
	incarnation := f.acquire(2, "book").Incarnation
	renewAndGetRoute := func(requestID uint64) Route {
		renewal := buildRenewal(2, incarnation)
		renewal.Id = requestID
		require.NotZero(t, f.read(renewal).Renewals[0])
		return f.getTable().liveness.get(f.getTable().FindSession(2)).route
	}
	f.connection, f.lastRequestID = 2, 100
	f.answerProbe(2)

	f.connection = 1
	require.EqualValues(t, 2, renewAndGetRoute(100).Connection)
	f.connection = 3
	require.EqualValues(t, 3, renewAndGetRoute(102).Connection)
}
