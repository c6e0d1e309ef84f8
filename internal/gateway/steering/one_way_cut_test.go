package steering

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// defaultValidity is what remains at least of the default TTL when a renewal is due.
const defaultValidity = 6 * time.Second

// The cut-off gateway receives no report, so it cannot see when the others take clients again.
func TestClientLeavesACutOffGatewayAfterItsFirstRedirectsFailed(t *testing.T) {
	for _, test := range []struct{ outage, timeout time.Duration }{
		{100 * time.Millisecond, 500 * time.Millisecond},
		{700 * time.Millisecond, time.Second},
		{3 * time.Second, defaultValidity - 1500*time.Millisecond},
	} {
		for _, isStuck := range []bool{false, true} {
			r := newBalancedRegion(t, 3)
			cutOff, holder := r.gateways[0], r.instances[0]
			r.instances, holder.isStuck = r.instances[:1], isStuck
			setOthersAvoided := func(isAvoided bool) {
				r.gateways[1].balancer.isAvoided.Store(isAvoided)
				r.gateways[2].balancer.isAvoided.Store(isAvoided)
			}
			setOthersAvoided(true)
			cutOff.routes.Local, cutOff.dropsInput = unresponsive, true
			for len(holder.addresses) == 0 {
				r.runFor(actor.TickInterval)
			}
			r.runFor(test.outage)
			require.Equal(t, cutOff.index, holder.gateway.index)
			setOthersAvoided(false)
			r.runFor(test.timeout - test.outage)
			require.NotEqual(t, cutOff.index, holder.gateway.index, "outage %s, isStuck %t", test.outage, isStuck)
		}
	}
}

// A leader that can send but not receive still reports its own group as reachable.
func TestGatewaysKeepTheirClientsBesideALeaderThatReceivesNothing(t *testing.T) {
	r := newBalancedRegion(t, 3)
	r.gateways[0].dropsInput = true
	r.runFor(300 * time.Millisecond)
	r.gateways[1].routes.Local, r.gateways[2].routes.Local = unresponsive, unresponsive
	for range 2 * time.Second / actor.TickInterval {
		require.Zero(t, r.runFor(actor.TickInterval))
		require.False(t, r.gateways[1].balancer.IsDegraded() || r.gateways[2].balancer.IsDegraded())
	}
}

func TestGatewayThatReceivesButCannotSendLosesItsClients(t *testing.T) {
	r := newBalancedRegion(t, 3)
	r.gateways[0].routes.Local, r.gateways[0].OnSend = unresponsive, func(*peerpb.Envelope) {}
	r.runFor(localCutOffDelay + 2*actor.TickInterval)
	require.Zero(t, r.countHosts()[0])
}

func TestRepeatedRedirectsOfADirectClientBackOff(t *testing.T) {
	r := newBalancedRegion(t, 3)
	redirectCount := 0
	r.instances[0].client.sendRedirect = func(string) { redirectCount++ }
	r.gateways[0].routes.Local = unresponsive
	r.runFor(10 * time.Second)
	require.Equal(t, 8, redirectCount)
	redirectCount = 0
	r.runFor(time.Minute)
	require.LessOrEqual(t, redirectCount, 8)
}
