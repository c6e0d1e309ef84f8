package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/gateway/steering"
)

func TestLeaderCountsAsReachableOnlyAfterItsAnswer(t *testing.T) {
	f := newEmptyFixture(t)
	delete(f.leaders, "west-1")
	f.publishOwners(map[string]string{"east": "east", "west": "west"})
	f.advanceClock(actor.TickInterval)
	require.Equal(t, steering.Routes{Local: steering.Reachability{LeaderCount: 1}, LeaderShare: 1}, f.router.describeRoutes())
}

func TestListingsAreNoLoadForSteering(t *testing.T) {
	f := newFixture(t)
	client := f.connect()
	listing := &meridianv1.Request{Operation: meridianv1.Operation_OPERATION_LIST, Namespace: "east", List: &meridianv1.ListQuery{Kind: meridianv1.ListKind_LIST_KIND_LOCKS}}
	client.send(append(slices.Repeat([]*meridianv1.Request{listing}, 100), newAcquire("east"))...)
	f.advanceClock(actor.TickInterval)
	require.Empty(t, client.takeResponses())
	client.send(slices.Repeat([]*meridianv1.Request{listing}, 100)...)
	f.advanceClock(time.Second)
	require.Less(t, f.router.balancer.GetStatus().Load, uint32(10))
}

func TestGatewayThatStartsIsolatedIsDegraded(t *testing.T) {
	f := newEmptyFixture(t)
	f.config.FindNode("east-2").ClientAddress = "127.0.0.1:3"
	f.advanceClock(2 * time.Second)
	require.True(t, f.router.balancer.IsDegraded())
}

func TestNewClientsAvoidAGatewayWithoutADirectory(t *testing.T) {
	for isDegraded, f := range map[bool]*fixture{true: newEmptyFixture(t), false: newFixture(t)} {
		client := f.connect()
		client.send(&meridianv1.Request{Operation: meridianv1.Operation_OPERATION_PING})
		require.Equal(t, isDegraded, client.requireResponse(meridianv1.Status_STATUS_OK, "").GatewayDegraded)
	}
}
