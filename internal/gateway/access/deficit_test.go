package access

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

func TestOnlyUnneededPriorityRequestsAreLimited(t *testing.T) {
	const requestCount, rate = 3 * maxDeficit, 10
	release := &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_RELEASE}
	renewal := &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_RENEW}
	attachingClose := &meridianv1.Request{Id: 1, Operation: meridianv1.Operation_OPERATION_CLOSE_SESSION, Attach: &meridianv1.Attach{}}
	success := &meridianv1.Response{Id: 1}
	for response, request := range map[*meridianv1.Response]*meridianv1.Request{
		{Id: 1, Redundant: true}:                                          release,
		{Id: 1, Status: meridianv1.Status_STATUS_SESSION_EXPIRED}:         release,
		{Id: 1, Status: meridianv1.Status_STATUS_RETRY, LastRequestId: 1}: release,
		success: attachingClose,
	} {
		identity, now := NewController(testConfig, true).GetIdentity("worker"), time.Now().Add(time.Hour)
		countAdmitted := func(connection *PriorityDeficit, request *meridianv1.Request, response *meridianv1.Response) (count int) {
			for range requestCount {
				quota := identity.OpenQuota(PriorityBudget, now)
				err := connection.Admit(&quota, request)
				if quota.Close(); err == nil {
					connection.applyRefunds(identity.OpenQuota(PriorityBudget, now), protocol.AppendItem(nil, response))
					count++
				}
			}
			return count
		}
		var flooding, other PriorityDeficit
		require.Equal(t, requestCount, countAdmitted(&flooding, release, success))
		require.InDelta(t, rate+maxDeficit+reservePerSecond, countAdmitted(&flooding, request, response), rate+1, response)
		now = now.Add(time.Second)
		require.InDelta(t, rate+reservePerSecond, countAdmitted(&flooding, request, response), 1, response)
		require.Equal(t, requestCount, countAdmitted(&flooding, renewal, success))
		require.Equal(t, requestCount, countAdmitted(&other, release, success))
	}
}

func TestReadDelaysLimitTheLocalCost(t *testing.T) {
	const costPerRead = 64 << 10
	identity, start := NewController(testConfig, true).GetIdentity("worker"), time.Now()
	cost := 0
	for now := start; now.Sub(start) < 10*time.Second; now = now.Add(identity.ChargeLocalCost(costPerRead, now)) {
		cost += costPerRead
	}
	require.InEpsilon(t, 10*localCostPerSecond, cost, 0.01)
}
