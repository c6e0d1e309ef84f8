package rpcadapter

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway"
)

func TestShutdownFailsNoCallBeforeItsWriteIsAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 200 * time.Millisecond
		owner := startCalls(t, roundTrip, 0)
		ctx, cancel := context.WithCancelCause(owner.caller.BindContext(t.Context()))
		time.AfterFunc(roundTrip/2, func() { cancel(gateway.ErrClosed) })
		call := &meridianv1.AcquireRequest{
			Session: session{id: testSessionID, incarnation: 1, namespace: "orders"}.formatHandle(), Lock: "orders/a", AcquireId: 1, WaitMs: 60_000,
		}
		startedAt := time.Now()
		_, err := new(Service).Acquire(ctx, call)
		require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, getStatus(err))
		require.Equal(t, roundTrip, time.Since(startedAt))

		_, err = new(Service).Acquire(ctx, call)
		require.Equal(t, meridianv1.Status_STATUS_UNAVAILABLE, getStatus(err))
		require.Len(t, owner.takeAcquireTimes()[1], 1, "a canceled call sends nothing")
	})
}
