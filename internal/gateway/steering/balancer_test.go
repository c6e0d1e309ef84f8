package steering

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
)

func newBalancedRegion(t *testing.T, gatewayCount int) *region {
	r := newRegion(gatewayCount)
	r.addHosts(slices.Repeat([]int{20}, gatewayCount)...)
	require.Zero(t, r.runFor(10*time.Second))
	return r
}

func TestAddedGatewayGetsWholeHostsAndMovesThenStop(t *testing.T) {
	r := newRegion(5)
	r.addHosts(35, 25, 25, 15, 0)
	require.Less(t, r.runFor(30*time.Second), 35*instancesPerHost)
	total := 0
	for _, count := range r.countHosts() {
		require.InDelta(t, 20, count, 4)
		total += count
	}
	require.Equal(t, 100, total, "no host is divided")
	require.Zero(t, r.runFor(time.Minute))
}

func TestLoadFollowsCapacityAndLeadership(t *testing.T) {
	r := newBalancedRegion(t, 10)
	r.gateways[0].delay, r.gateways[1].routes.LeaderShare = 3*time.Millisecond, 1
	r.runFor(40 * time.Second)
	require.InDelta(t, 15, r.countHosts()[0], 2)
	require.Less(t, r.countHosts()[1], 7)
}

func TestSlowGatewayLosesItsClientsAndReturnsAfterAGrowingHoldDown(t *testing.T) {
	r := newBalancedRegion(t, 3)
	slow := r.gateways[0]
	for _, holdDown := range []time.Duration{minHoldDown, 2 * minHoldDown} {
		slow.delay = 40 * time.Millisecond
		r.runFor(4 * time.Second)
		require.Zero(t, r.countHosts()[0])
		slow.delay = time.Millisecond
		r.runFor(holdDown)
		require.True(t, slow.balancer.IsDegraded())
		r.runFor(time.Minute)
		require.InDelta(t, 20, r.countHosts()[0], 4)
	}
}

func TestLaggingGatewayIsEmptiedUntilAnotherIsSlow(t *testing.T) {
	r := newBalancedRegion(t, 5)
	r.gateways[0].delay = 8 * time.Millisecond
	r.runFor(12 * time.Second)
	require.Zero(t, r.countHosts()[0])
	r.gateways[1].delay = 80 * time.Millisecond
	r.runFor(5 * time.Second)
	require.Zero(t, r.countHosts()[1])
	require.False(t, r.gateways[0].balancer.IsDegraded())
}

func TestLaggingGatewayAcceptsAClientAndThenRedirectsIt(t *testing.T) {
	r := newBalancedRegion(t, 5)
	lagging, direct, proxied := r.gateways[0], &instance{hostID: "direct"}, &instance{hostID: "proxied", isProxied: true}
	lagging.delay = 8 * time.Millisecond
	r.runFor(12 * time.Second)
	require.True(t, lagging.balancer.IsDegraded())
	require.False(t, lagging.balancer.IsAvoided())
	r.instances = append(r.instances, direct, proxied)
	r.connectInstance(direct, lagging)
	r.connectInstance(proxied, lagging)
	r.runFor(time.Second)
	require.NotSame(t, lagging, direct.gateway)
	require.Empty(t, proxied.addresses)
}

func TestGatewayUnderACPUQuotaIsEmptiedAndStaysEmpty(t *testing.T) {
	for seed := range uint64(10) {
		r := newRegion(3)
		r.random = rand.New(rand.NewPCG(seed, 0))
		r.addHosts(300, 300, 300)
		r.runFor(2*time.Second + time.Duration(seed)*2*actor.TickInterval)
		r.gateways[0].isThrottled = true
		r.runFor(5 * time.Second)
		require.Zero(t, r.countHosts()[0], "seed %d", seed)
		r.instances = nil
		for range 30 {
			r.runFor(time.Second)
			require.True(t, r.gateways[0].balancer.IsDegraded(), "seed %d", seed)
		}
	}
}

func TestGatewayInAFartherZoneIsNotDegraded(t *testing.T) {
	r := newRegion(5)
	r.gateways[0].delay = 8 * time.Millisecond
	r.addHosts(20, 20, 20, 20, 20)
	for range 60 {
		r.runFor(time.Second)
		require.False(t, r.gateways[0].balancer.IsDegraded())
	}
	require.NotZero(t, r.countHosts()[0])
}

func TestOneStallEjectsNoGateway(t *testing.T) {
	r := newBalancedRegion(t, 3)
	r.gateways[0].delay = 200 * time.Millisecond
	r.runFor(400 * time.Millisecond)
	r.gateways[0].delay = time.Millisecond
	require.Zero(t, r.runFor(20*time.Second))
}

func TestAtMostAThirdOfTheGatewaysIsEjected(t *testing.T) {
	r := newBalancedRegion(t, 9)
	for _, g := range r.gateways[:4] {
		g.delay = 80 * time.Millisecond
	}
	r.runFor(6 * time.Second)
	for range 20 {
		r.runFor(time.Second)
		require.Len(t, slices.DeleteFunc(slices.Clone(r.gateways), func(g *testGateway) bool { return !g.balancer.IsDegraded() }), 3)
	}
}

func TestGeneralOverloadMovesNobody(t *testing.T) {
	r := newBalancedRegion(t, 10)
	for index, g := range r.gateways {
		g.delay, g.jitter = time.Duration(30+5*index)*time.Millisecond, 60*time.Millisecond
	}
	require.Zero(t, r.runFor(time.Minute))
}

func TestGatewayThatAloneMissesALeaderLosesItsClients(t *testing.T) {
	for _, isIsolated := range []bool{false, true} {
		r := newBalancedRegion(t, 3)
		r.gateways[0].routes.Local, r.gateways[0].isIsolated = unresponsive, isIsolated
		r.runFor(3 * time.Second)
		require.Zero(t, r.countHosts()[0])
	}
}

func TestGroupThatIsUnresponsiveForAllMovesNobody(t *testing.T) {
	r := newBalancedRegion(t, 3)
	for _, g := range r.gateways {
		g.routes.Local = unresponsive
		require.Zero(t, r.runFor(250*time.Millisecond))
	}
	require.Zero(t, r.runFor(10*time.Second))
}

func TestDividedHostJoinsItsLargerPart(t *testing.T) {
	r := newBalancedRegion(t, 3)
	r.connectInstance(r.instances[0], r.gateways[2])
	require.Equal(t, 1, r.runFor(10*time.Second))
	require.Equal(t, []int{20, 20, 20}, r.countHosts())
}

func TestLargeHostIsSpread(t *testing.T) {
	r := newRegion(3)
	for range 600 {
		r.instances = append(r.instances, &instance{hostID: "large"})
		r.connectInstance(r.instances[len(r.instances)-1], r.gateways[0])
	}
	r.runFor(40 * time.Second)
	for _, g := range r.gateways {
		require.InEpsilon(t, 10_000, g.balancer.GetStatus().Load, 0.2)
	}
	require.Zero(t, r.runFor(20*time.Second))
}

func TestProxiedClientGetsNoAddress(t *testing.T) {
	r := newRegion(3)
	r.addHosts(40, 10, 10)
	proxied := r.instances[0]
	proxied.isProxied = true
	r.connectInstance(proxied, r.gateways[0])
	r.runFor(30 * time.Second)
	r.gateways[0].balancer.StartDrain()
	r.runFor(time.Second)
	require.Equal(t, []string{""}, proxied.addresses)
}

func TestClientThatCannotReachTheAddressSearchesItsEndpoints(t *testing.T) {
	r := newBalancedRegion(t, 3)
	r.instances[0].isStuck, r.gateways[0].routes.Remote = true, unresponsive
	r.runFor(5 * time.Second)
	require.Len(t, r.instances[0].addresses, 2)
	require.Zero(t, r.countHosts()[0])
}

func TestRedirectsBackOffWhileNoGatewayIsBetter(t *testing.T) {
	r := newBalancedRegion(t, 3)
	for _, g := range r.gateways {
		g.routes.Local, g.isIsolated = unresponsive, true
	}
	r.runFor(3 * time.Second)
	require.Zero(t, r.runFor(time.Minute))
	require.Less(t, len(r.instances[0].addresses), 12)
}

func TestSpreadHostsDoNotJoinAgain(t *testing.T) {
	for _, test := range []struct{ hostCount, connectionCount int }{{1, 400}, {1, 200}, {3, 200}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			r := newRegion(10)
			r.addHosts(slices.Repeat([]int{15}, 10)...)
			for index := range test.hostCount * test.connectionCount {
				r.instances = append(r.instances, &instance{hostID: fmt.Sprint("large", index%test.hostCount)})
				r.connectInstance(r.instances[len(r.instances)-1], r.gateways[index%test.hostCount%10])
			}
			require.Less(t, r.runFor(time.Minute), test.hostCount*test.connectionCount)
			require.Zero(t, r.runFor(time.Minute))
		})
	}
}

func TestClientWithFailedRedirectsLeavesACutOffGatewayAtOnce(t *testing.T) {
	for redirectCount := range 5 {
		r := newBalancedRegion(t, 3)
		stuck, cutOff := r.instances[0], r.gateways[0]
		stuck.isStuck = true
		for range redirectCount + 1 {
			cutOff.balancer.moves.sendRedirect(stuck.client, "gateway1:2", r.now)
		}
		cutOff.routes.Local = unresponsive
		r.runFor(2 * time.Second)
		require.Zero(t, r.countHosts()[0])
	}
}

func TestRestartedGatewayAttractsNoClientsDuringARemoteOutage(t *testing.T) {
	r := newBalancedRegion(t, 3)
	r.gateways[0].routes.Remote, r.gateways[1].routes.Remote, r.gateways[2].routes.Remote = Reachability{}, unresponsive, unresponsive
	require.Zero(t, r.runFor(10*time.Second))
}

func TestRemoteGroupMovesClientsOnlyToHalfOfTheGatewaysOrMore(t *testing.T) {
	for unresponsiveCount, isDegraded := range map[int]bool{1: true, 5: true, 6: false, 9: false} {
		r := newBalancedRegion(t, 10)
		for _, g := range r.gateways[:unresponsiveCount] {
			g.routes.Remote = unresponsive
		}
		r.runFor(3 * time.Second)
		require.Equal(t, isDegraded, r.gateways[0].balancer.IsDegraded(), "unresponsiveCount %d", unresponsiveCount)
	}
}

// The other gateways may be stopped, or of a release that sends no reports.
func TestGatewayWithoutReportsKeepsItsClientsDuringARemoteOutage(t *testing.T) {
	r := newBalancedRegion(t, 3)
	r.gateways[0].routes.Remote, r.gateways[0].isIsolated = unresponsive, true
	require.Zero(t, r.runFor(10*time.Second))
}

func TestLoopbackAddressOfAnotherMachineIsNeverNamed(t *testing.T) {
	r := newRegion(3)
	r.config.Nodes[2].ClientAddress = "127.0.0.1:2"
	r.addHosts(20, 20)
	require.Zero(t, r.runFor(20*time.Second))
	r.gateways[0].balancer.StartDrain()
	r.runFor(time.Second)
	require.Equal(t, []int{0, 40, 0}, r.countHosts())
}

func TestNewLeaderShedsItsClientsAtOnceButNotToItsPredecessor(t *testing.T) {
	r := newBalancedRegion(t, 13)
	predecessor, successor := r.gateways[0], r.gateways[1]
	predecessor.routes.LeaderShare = 1
	r.runFor(40 * time.Second)
	before := r.countHosts()
	require.Greater(t, before[1], 15)
	predecessor.isIsolated, successor.routes.LeaderShare = true, 1
	r.runFor(600 * time.Millisecond)
	require.Less(t, r.countHosts()[1], 4)
	require.Equal(t, before[0], r.countHosts()[0])
}

func TestNewLeaderKeepsItsClientsIfTheOthersHaveNoRoom(t *testing.T) {
	small, overloaded := newBalancedRegion(t, 3), newBalancedRegion(t, 13)
	for _, g := range overloaded.gateways {
		g.delay = 30 * time.Millisecond
	}
	for _, r := range []*region{small, overloaded} {
		r.runFor(10 * time.Second)
		r.gateways[0].routes.LeaderShare = 1
		require.Zero(t, r.runFor(time.Second))
	}
}
