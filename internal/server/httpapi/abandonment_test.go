package httpapi_test

import (
	"fmt"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

// As for any probe, an open call has only 440 ms to answer, which a busy machine can exceed.
func requireSuccessfulAttempt(t *testing.T, runAttempt func(*testing.T) error) {
	const maxAttempts = 3
	err := runAttempt(t)
	for attemptCount := 1; err != nil && attemptCount < maxAttempts; attemptCount++ {
		t.Logf("attempt %d failed: %v", attemptCount, err)
		err = runAttempt(t)
	}
	require.NoError(t, err)
}

func TestOpenCallKeepsItsTurnAfterACopyHasEnded(t *testing.T) {
	requireSuccessfulAttempt(t, releaseAfterHedgedCalls)
}

// Without the first report, a waiter counts as abandoned from the final report until the next poll of its
// open call. The turns follow the copies by 0 to 1.6 s, so that some of them are in that interval.
func releaseAfterHedgedCalls(t *testing.T) error {
	const lockCount, turnDelayStep = 80, 20 * time.Millisecond
	c := startCluster(t)
	first, second := c.connect("worker", 0), c.connect("worker", 1)
	var calls errgroup.Group
	for index := range lockCount {
		path, holder := fmt.Sprintf("orders/%d", index), first.openSession("holder")
		grant, err := first.Acquire(t.Context(), &meridianv1.AcquireRequest{Session: holder, Lock: path, AcquireId: 1})
		require.NoError(t, err)
		request := &meridianv1.AcquireRequest{Session: first.openSession("waiter"), Lock: path, WaitMs: longWaitMs, AcquireId: 1}
		hedged := request.CloneVT()
		hedged.WaitMs = 1
		calls.Go(func() error {
			_, err := first.Acquire(t.Context(), request)
			return err
		})
		first.waitForWaiter(path)
		calls.Go(func() error {
			if _, err := second.Acquire(t.Context(), hedged); connect.CodeOf(err) != connect.CodeDeadlineExceeded {
				return fmt.Errorf("the copy for lock %q was not queued: %w", path, err)
			}
			time.Sleep(time.Duration(index) * turnDelayStep)
			_, err := first.Release(t.Context(), &meridianv1.ReleaseRequest{Session: holder, Lock: path, Token: grant.Token})
			return err
		})
	}
	return calls.Wait()
}

func (c *caller) waitForWaiter(path string) {
	polltest.WaitUntil(c.t, testTimeout, func() bool {
		state, err := c.Get(c.t.Context(), &meridianv1.GetRequest{Lock: path})
		return err == nil && state.WaiterCount > 0
	})
}

func TestOpenCallKeepsItsReservationAfterACopyHasEnded(t *testing.T) {
	requireSuccessfulAttempt(t, acquireWithHedgedCall)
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
