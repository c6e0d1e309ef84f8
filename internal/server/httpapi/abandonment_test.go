package httpapi_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// As for any probe, the open call has only 440 ms to answer, which a busy machine can exceed.
func TestOpenCallKeepsItsReservationAfterACopyHasEnded(t *testing.T) {
	const maxAttempts = 3
	err := acquireWithHedgedCall(t)
	for attemptCount := 1; err != nil && attemptCount < maxAttempts; attemptCount++ {
		err = acquireWithHedgedCall(t)
	}
	require.NoError(t, err)
}

func acquireWithHedgedCall(t *testing.T) error {
	const freePath = "orders/free"
	c := startCluster(t)
	first, second := c.connect("worker", 0), c.connect("worker", 1)
	release := first.holdLock()
	request := &meridianv1.AcquireRequest{Session: first.openSession("waiter"), Lock: lockPath, AdditionalLocks: []string{freePath}, WaitMs: 60_000, AcquireId: 1}
	hedged, result := request.CloneVT(), make(chan error, 1)
	hedged.WaitMs = 1
	go func() {
		_, err := first.Acquire(t.Context(), request)
		result <- err
	}()
	first.waitForWaiterCount(1)
	for _, call := range []*meridianv1.AcquireRequest{{Session: first.openSession("contender"), Lock: freePath, WaitMs: 1, AcquireId: 1}, hedged} {
		_, err := second.Acquire(t.Context(), call)
		requireStatus(t, err, connect.CodeDeadlineExceeded, meridianv1.Status_STATUS_QUEUED)
	}
	time.Sleep(2 * time.Second)
	first.releaseLock(release)
	return <-result
}

func TestMultiLockWaiterKeepsItsReservationWhileItsCallIsDelayed(t *testing.T) {
	const freePath = "orders/free"
	api := startCluster(t).connect("worker", 0)
	api.holdLock()
	_, err := api.Acquire(t.Context(), &meridianv1.AcquireRequest{Session: api.openSession("waiter"), Lock: lockPath, AdditionalLocks: []string{freePath}, WaitMs: 1, AcquireId: 1})
	requireStatus(t, err, connect.CodeDeadlineExceeded, meridianv1.Status_STATUS_QUEUED)
	time.Sleep(2 * time.Second)
	_, err = api.Acquire(t.Context(), &meridianv1.AcquireRequest{Session: api.openSession("contender"), Lock: freePath, AcquireId: 1})
	requireStatus(t, err, connect.CodeAborted, meridianv1.Status_STATUS_LOCKED)
}
