package routing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

func TestGatewayThatStartsIsolatedIsDegraded(t *testing.T) {
	f := newEmptyFixture(t)
	f.config.FindNode("east-2").ClientAddress = "127.0.0.1:3"
	f.advanceClock(2 * time.Second)
	require.True(t, f.router.balancer.IsDegraded())
}
