package rpcadapter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/access"
)

func TestOnlyALiveSessionHasItsOwnReserve(t *testing.T) {
	var table reserveTable
	now := time.Now()
	renewSession := func(sessionID uint64, response *meridianv1.Response) *access.PriorityReserve {
		request := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_RENEW, SessionIds: []uint64{sessionID}}
		table.selectReserve(request, now)
		table.recordResponse(request, response)
		return table.selectReserve(request, now)
	}
	renewed, expired := &meridianv1.Response{Renewals: []uint64{1}}, &meridianv1.Response{Renewals: []uint64{0}}
	rejected := &meridianv1.Response{Status: meridianv1.Status_STATUS_RESOURCE_EXHAUSTED}

	own := renewSession(1, renewed)
	for _, other := range []*access.PriorityReserve{&table.unknownReserve, &table.endedReserve, renewSession(2, renewed)} {
		require.NotSame(t, other, own)
	}
	require.Same(t, own, renewSession(1, renewed))
	require.Same(t, &table.endedReserve, renewSession(2, expired))
	require.Same(t, &table.endedReserve, renewSession(3, &meridianv1.Response{Status: meridianv1.Status_STATUS_NOT_FOUND}))
	require.Same(t, &table.unknownReserve, renewSession(4, rejected))
	for range 2 {
		now = now.Add(reserveRetention)
		require.Same(t, own, renewSession(1, rejected))
	}
	require.Same(t, &table.unknownReserve, renewSession(2, rejected))
}
