package httpapi_test

import (
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
)

// To its gateway, a frozen caller has an open call and sends nothing else.
func TestWaitingCallRenewsNoSessionThatHoldsALock(t *testing.T) {
	t.Parallel()
	const ownPath, ttl = "orders/own", 2 * time.Second
	api := startCluster(t).connect("worker", 0)
	api.holdLock()
	waitWhileHolding := func(path string) (session string, awaitGrant func() (*meridianv1.AcquireResponse, error)) {
		session = api.openSessionWithTTL("holder", clock.ToMilliseconds(ttl))
		_, err := api.Acquire(t.Context(), &meridianv1.AcquireRequest{Session: session, Lock: path, AcquireId: 1})
		require.NoError(t, err)
		return session, api.startWait(t.Context(), session, 2)
	}
	_, awaitFrozen := waitWhileHolding(ownPath)
	live, _ := waitWhileHolding("orders/live")
	startedAt := time.Now()
	for isHeld := true; isHeld || time.Since(startedAt) < 2*ttl; time.Sleep(ttl / 10) {
		renewed, err := api.RenewSessions(t.Context(), &meridianv1.RenewSessionsRequest{Sessions: []string{live}})
		require.NoError(t, err)
		require.False(t, renewed.Renewals[0].Expired)
		state, err := api.Get(t.Context(), &meridianv1.GetRequest{Lock: ownPath})
		require.NoError(t, err)
		isHeld = state.Held
		require.False(t, isHeld && time.Since(startedAt) > 5*ttl, "the frozen caller still holds its lock")
	}
	_, err := awaitFrozen()
	requireStatus(t, err, connect.CodeFailedPrecondition, meridianv1.Status_STATUS_SESSION_EXPIRED)
	api.waitForWaiterCount(1)
}
