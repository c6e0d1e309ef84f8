package steering

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
)

func TestCutOffGatewayRedirectsALargeHostAtOnceToItsStandbys(t *testing.T) {
	r := newRegion(3)
	for range 200 {
		r.instances = append(r.instances, &instance{hostID: "large", isProxied: true})
		r.connectInstance(r.instances[len(r.instances)-1], r.gateways[0])
	}
	r.runFor(5 * time.Second)
	r.gateways[0].routes.Local = unresponsive
	require.Equal(t, 200, r.runFor(localCutOffDelay+actor.TickInterval))
}

func TestCutOffGatewayNamesAnAddressSoonAfterAFailedSearch(t *testing.T) {
	r := newBalancedRegion(t, 3)
	var addresses []string
	r.instances[0].client.sendRedirect = func(address string) { addresses = append(addresses, address) }
	r.gateways[0].routes.Local = unresponsive
	r.runFor(localCutOffDelay + 150*time.Millisecond)
	require.Len(t, addresses, 2)
	require.Empty(t, addresses[0])
	require.NotEmpty(t, addresses[1])
}

// Each search has a chance of 1 in 3 to end at the same gateway.
func TestCutOffGatewayRepeatsTheRedirectBehindALoadBalancer(t *testing.T) {
	r := newBalancedRegion(t, 3)
	searchCount := 0
	r.instances[0].client.DescribeHost("proxied", false, func(string) { searchCount++ })
	r.gateways[0].routes.Local = unresponsive
	r.runFor(localCutOffDelay + time.Second)
	require.GreaterOrEqual(t, searchCount, 7)
	r.runFor(5 * time.Second)
	require.GreaterOrEqual(t, searchCount, 14)
	r.runFor(time.Minute)
	searchCount = 0
	r.runFor(time.Minute)
	require.LessOrEqual(t, searchCount, 8, "the repetitions back off")
}

func TestGatewaysThatNoticeAFailedGroupAtDifferentTimesMoveNoClient(t *testing.T) {
	r := newBalancedRegion(t, 3)
	r.gateways[0].routes.Local = unresponsive
	moveCount := r.runFor(220 * time.Millisecond) // The interval of a gateway's queries, and a tick.
	r.gateways[1].routes.Local, r.gateways[2].routes.Local = unresponsive, unresponsive
	require.Zero(t, moveCount+r.runFor(5*time.Second))
}

func TestFastHolderLeavesACutOffGatewayBehindALoadBalancer(t *testing.T) {
	// After minValidity, `meridian lock` may stop a command in a fast namespace.
	const gatewayCount, minValidity, maxProbability = 3, 1800 * time.Millisecond, 1e-6
	const detectionDelay = 500 * time.Millisecond // The router needs it to call the group unresponsive.
	r := newBalancedRegion(t, gatewayCount)
	searchCount := 0
	r.instances[0].client.DescribeHost("proxied", false, func(string) { searchCount++ })
	r.gateways[0].routes.Local = unresponsive
	r.runFor(minValidity - detectionDelay)
	probability := math.Pow(1.0/gatewayCount, float64(searchCount))
	require.LessOrEqual(t, probability, maxProbability, "all %d searches can end at the same gateway", searchCount)
	searchCount = 0
	r.runFor(5 * time.Second)
	require.GreaterOrEqual(t, searchCount, 10, "a holder with the default TTL gets further searches")
}
