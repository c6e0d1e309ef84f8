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
	for _, other := range []*access.PriorityReserve{&table.unknownReserve, &table.endedReserve.PriorityReserve, renewSession(2, renewed)} {
		require.NotSame(t, other, own)
	}
	require.Same(t, own, renewSession(1, renewed))
	require.Same(t, &table.endedReserve.PriorityReserve, renewSession(2, expired))
	require.Same(t, &table.endedReserve.PriorityReserve, renewSession(3, &meridianv1.Response{Status: meridianv1.Status_STATUS_NOT_FOUND}))
	require.Same(t, &table.unknownReserve, renewSession(4, rejected))
	for range 2 {
		now = now.Add(reserveRetention)
		require.Same(t, own, renewSession(1, rejected))
	}
	require.Same(t, &table.unknownReserve, renewSession(2, rejected))
}

func TestSessionsThatRepeatUnneededCommandsShareAReserve(t *testing.T) {
	var table reserveTable
	now := time.Now()
	selectReserve := func(operation meridianv1.Operation) *access.PriorityReserve {
		return table.selectReserve(&meridianv1.Request{Operation: operation, SessionId: 1}, now)
	}
	recordResponse := func(operation meridianv1.Operation, response *meridianv1.Response) {
		selectReserve(operation)
		table.recordResponse(&meridianv1.Request{Operation: operation, SessionId: 1}, response)
	}
	const release, renew = meridianv1.Operation_OPERATION_RELEASE, meridianv1.Operation_OPERATION_RENEW
	recordResponse(renew, &meridianv1.Response{})
	own := selectReserve(renew)

	for _, neededOperation := range []meridianv1.Operation{release, meridianv1.Operation_OPERATION_ACQUIRE} {
		for range maxUnneededCommands {
			require.Same(t, own, selectReserve(release))
			recordResponse(release, &meridianv1.Response{Redundant: true})
		}
		recordResponse(release, &meridianv1.Response{Status: meridianv1.Status_STATUS_RESOURCE_EXHAUSTED})
		recordResponse(renew, &meridianv1.Response{})
		require.Same(t, &table.unneededReserve, selectReserve(release))
		require.Same(t, own, selectReserve(renew))
		require.Same(t, own, selectReserve(meridianv1.Operation_OPERATION_CLOSE_SESSION))

		recordResponse(neededOperation, &meridianv1.Response{})
		require.Same(t, own, selectReserve(release))
	}
}
