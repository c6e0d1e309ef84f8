package rpcadapter

import (
	"testing"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestOwnReportsPromptNoTransmission(t *testing.T) {
	session, p := sessionKey{id: 1, incarnation: 2}, newPoller(nil)
	for _, notificationCount := range []uint64{1, 2, 4} {
		p.reports.addNotification(session, notificationCount)
	}
	p.reports.addNotification(sessionKey{id: 7, incarnation: 2}, 3)
	// A renewal is the notification count plus 1, or 0 for an expired session.
	for renewal, expected := range []bool{true, false, false, false, true, true} {
		finished := &poll{callCounts: map[sessionKey]int{}, done: make(chan struct{}), renewals: map[sessionKey]uint64{session: uint64(renewal)}}
		close(finished.done)
		p.openPolls[pollKey{}] = finished
		w := &waiter{poller: p, request: &meridianv1.Request{SessionId: session.id, Incarnation: session.incarnation}}
		needsTransmission, err := w.waitForPoll(t.Context(), false)
		require.NoError(t, err)
		require.Equal(t, expected, needsTransmission, "renewal %d", renewal)
		require.EqualValues(t, max(renewal-1, 0), w.notificationCount, "renewal %d", renewal)
	}
}
