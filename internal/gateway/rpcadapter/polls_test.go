package rpcadapter

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

func TestResyncEndsTheWaitForAnEarlierPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		request, acquisitions := &meridianv1.Request{Namespace: "orders", SessionId: 1, Incarnation: 1, AcquireId: 1}, newAcquisitionTable()
		started, err := acquisitions.addAcquisition(request, func(error) {})
		require.NoError(t, err)
		// The previous owner does not answer, and the next one reports a notification.
		unanswered := &poll{callCounts: map[sessionKey]int{}}
		answered := &poll{callCounts: map[sessionKey]int{}, done: make(chan struct{}), renewals: map[sessionKey]uint64{{1, 1}: 2}}
		close(answered.done)
		polls := &poller{openPolls: map[pollKey]*poll{{"orders", false}: unanswered, {"orders", true}: answered}}
		w := &waiter{poller: polls, request: request, changed: started.changed, rerouted: started.rerouted, timeout: time.After(time.Minute)}

		time.AfterFunc(time.Second, func() { acquisitions.notifyChange(acquisitionKey{}) })
		require.NoError(t, w.waitForChange(t.Context(), false))
		require.EqualValues(t, 1, w.notificationCount)
	})
}
