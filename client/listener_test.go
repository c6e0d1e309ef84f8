package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestSlowListenerMissesOtherEventsBeforeLosses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		counts := map[EventKind]int{}
		queues := eventQueues{{listener: func(event Event) { counts[event.Kind] += max(event.DroppedCount, 1) }}}
		for _, kind := range []EventKind{EventRelease, EventLoss} {
			for range maxQueuedEvents + 3 {
				queues.postEvent(Event{Kind: kind})
			}
		}
		queues.waitUntilDrained()
		require.Equal(t, map[EventKind]int{EventRelease: maxQueuedEvents, EventLoss: maxQueuedEvents, EventOverflow: 6}, counts)
	})
}

func TestAcquisitionWithoutListenerAllocatesOnlyItsGrant(t *testing.T) {
	session := &Session{client: &Client{}}
	paths := []string{"orders/account"}
	var grant *Grant
	require.InDelta(t, 1, testing.AllocsPerRun(100, func() { grant, _ = session.newGrant(context.Background(), paths, true, nil) }), 0)
	require.Nil(t, grant.acquisition.Observer)
}

func TestPanickingListenerGetsEveryEvent(t *testing.T) {
	client := connectClient(t, startMockGateway(t, nil))
	var eventCount atomic.Int32
	client.AddListener(func(event Event) {
		if event.Kind != EventRenewal && event.Kind != EventReconnection {
			eventCount.Add(1)
		}
		panic("expected by the test")
	})
	grant, err := openSession(t, client).Acquire(t.Context(), "orders/account")
	require.NoError(t, err)
	require.NoError(t, grant.Release(t.Context()))
	require.Eventually(t, func() bool { return eventCount.Load() == 2 }, testTimeout, pollInterval)
}
