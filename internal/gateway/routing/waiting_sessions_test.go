package routing

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRecordsOfWaitingSessionsAreBoundedForEachIdentity(t *testing.T) {
	f := newFixture(t)
	var connections []*Connection
	recordCount := 0
	for range 40 {
		connection := f.connect().connection
		for sessionID := range uint64(32_000) {
			connection.updateSession("east", sessionUpdate{sessionID: sessionID, isWaiting: true})
		}
		require.True(t, connection.hasWaiters(func(string) bool { return true }))
		recordCount += connection.waiting.countSessions()
		connections = append(connections, connection)
	}
	require.Less(t, recordCount, maxWaitingSessionsPerIdentity+1000)

	other := f.router.NewConnection(ConnectionOptions{Identity: testIdentity + 1})
	for sessionID := range uint64(1000) {
		other.updateSession("east", sessionUpdate{sessionID: sessionID, isWaiting: true})
	}
	require.Equal(t, 1000, other.waiting.countSessions())

	for _, connection := range append(connections, other) {
		connection.takeWaitingSessions()
	}
	require.Empty(t, f.router.waitingSessionCounts)
}

func (w *waitingSessions) countSessions() int { return len(w[0].sessions) + len(w[1].sessions) }
