package steering

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newNoisyRegion has round trips of 2 to 8 ms, and machines that each stall for 1% of the time.
func newNoisyRegion(gatewayCount int, seed uint64) *region {
	r := newRegion(gatewayCount)
	r.random = rand.New(rand.NewPCG(seed, 0))
	r.addHosts(slices.Repeat([]int{15}, gatewayCount)...)
	for _, g := range r.gateways {
		g.jitter, g.stallShare = 3*time.Millisecond, 0.01
	}
	r.runFor(5*time.Second + time.Duration(seed)*70*time.Millisecond)
	return r
}

func (r *region) countDegradedGateways() int {
	return len(slices.DeleteFunc(slices.Clone(r.gateways), func(g *testGateway) bool { return !g.balancer.IsDegraded() }))
}

func TestGatewaysWithShortStallsAreEmptiedAndStayEmpty(t *testing.T) {
	for seed := range uint64(10) {
		r := newNoisyRegion(13, seed)
		r.gateways[0].stallShare, r.gateways[1].stallShare = 0.25, 0.25
		r.runFor(6 * time.Second)
		for second := range 30 {
			require.Equal(t, []int{0, 0}, r.countHosts()[:2], "seed %d, second %d", seed, second)
			require.Equal(t, 2, r.countDegradedGateways(), "seed %d, second %d", seed, second)
			r.runFor(time.Second)
		}
	}
}

func TestEquallyNoisyGatewaysDoNotLag(t *testing.T) {
	for _, gatewayCount := range []int{5, 13} {
		for _, stallShare := range []float64{0.01, 0.05, 0.1, 0.25} {
			r := newNoisyRegion(gatewayCount, 0)
			for _, g := range r.gateways {
				g.stallShare = stallShare
			}
			for range 120 {
				r.runFor(time.Second)
				require.Zero(t, r.countDegradedGateways(), "%d gateways with a stall share of %v", gatewayCount, stallShare)
			}
		}
	}
}

func TestOneStallMakesNoGatewayLag(t *testing.T) {
	for seed := range uint64(12) {
		r := newNoisyRegion(13, seed)
		r.gateways[0].delay = 200 * time.Millisecond
		r.runFor(400 * time.Millisecond)
		r.gateways[0].delay = time.Millisecond
		r.runFor(5 * time.Second)
		require.Zero(t, r.countDegradedGateways(), "seed %d", seed)
	}
}

func TestLaggingLeaderWithoutClientsKeepsNoOtherGatewayInUse(t *testing.T) {
	r := newNoisyRegion(13, 0)
	r.gateways[0].routes.LeaderShare, r.gateways[0].stallShare = 1, 0.25
	r.runFor(10 * time.Second)
	r.gateways[1].stallShare, r.gateways[2].stallShare = 0.25, 0.25
	r.runFor(10 * time.Second)
	require.Equal(t, []int{0, 0, 0}, r.countHosts()[:3])
}

func TestEmptiedGatewayReturnsOnlyOnceItIsAsFastAsTheOthers(t *testing.T) {
	r := newBalancedRegion(t, 5)
	lagging := r.gateways[0]
	lagging.delay = 8 * time.Millisecond
	r.runFor(5 * time.Second)
	lagging.delay = 3 * time.Millisecond
	r.runFor(3 * minHoldDown)
	require.Zero(t, r.countHosts()[0])
	lagging.delay = time.Millisecond
	r.runFor(3 * minHoldDown)
	require.NotZero(t, r.countHosts()[0])
}
