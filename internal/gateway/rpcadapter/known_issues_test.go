package rpcadapter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/testutil/knownissuetest"
)

func TestInventedHandlesDelayNoFirstRenewal(t *testing.T) {
	const localSessionID, movedSessionID, firstInventedID, maxInventedCount = 1, 2, 3, 100_000
	limits := []config.IdentityLimits{{Identity: "worker", MaxRequestsPerSecond: 10}}
	identity := access.NewController(&config.Config{Limits: limits}, true).GetIdentity("worker")
	var table reserveTable
	var deficit access.PriorityDeficit
	now := time.Now() // Every request has this instant, so no budget is refilled.
	renewSession := func(sessionID uint64) (isAdmitted bool) {
		request := &meridianv1.Request{Id: sessionID, Operation: meridianv1.Operation_OPERATION_RENEW, SessionIds: []uint64{sessionID}}
		quota := identity.OpenQuota(access.PriorityBudget, now)
		defer quota.Close()
		if deficit.AdmitWithReserve(&quota, request, table.selectReserve(request, now)) != nil {
			return false
		}
		response := &meridianv1.Response{Renewals: []uint64{1}}
		if sessionID >= firstInventedID {
			response = &meridianv1.Response{Renewals: []uint64{0}, Redundant: true}
		}
		table.recordResponse(request, response)
		return true
	}

	require.True(t, renewSession(localSessionID))
	for sessionID := uint64(firstInventedID); renewSession(sessionID); sessionID++ {
		require.Less(t, sessionID, uint64(maxInventedCount), "invented handles bypass the rate limit")
	}
	require.True(t, renewSession(localSessionID))
	knownissuetest.ExpectFailure(t, renewSession(movedSessionID), "a live session's first renewal on the connection is admitted")
}
