package gatewaylink

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// addSlowName lists a name that resolves to the gateway at index after delay.
func (f *fixture) addSlowName(delay time.Duration, index func() int) {
	f.config.Endpoints = append(f.config.Endpoints, "gateways.test:1")
	f.config.LookupHost = func(ctx context.Context, _ string) ([]string, error) {
		ip, _, _ := net.SplitHostPort(f.addresses[index()])
		sleepUntil(ctx, time.Now().Add(delay))
		return []string{ip}, ctx.Err()
	}
}

func TestHangingLookupDelaysNoOtherEndpoint(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.config.Endpoints = []string{f.addresses[0]}
		f.addSlowName(time.Hour, func() int { return 1 })
		start := time.Now()
		l := f.connect()
		require.Equal(f.t, refreshTimeout, time.Since(start))
		for _, outage := range []time.Duration{0, 100 * time.Millisecond, 7 * time.Second} {
			f.setState(0, gatewayKilled)
			time.Sleep(outage)
			f.setState(0, gatewayHealthy)
			time.Sleep(maxRedialDelay + refreshTimeout)
			f.requireGateways(l, "0 -1")
		}
	})
}

func TestSlowLookupJoinsThePass(t *testing.T) {
	for state, expected := range map[gatewayState]time.Duration{
		gatewayKilled: 300 * time.Millisecond, gatewayFrozen: refreshTimeout + initialInactivityTimeout,
	} {
		runWithFixture(t, func(f *fixture) {
			f.config.Endpoints = []string{f.addresses[0]}
			f.addSlowName(300*time.Millisecond, func() int { return 1 })
			f.setState(0, state)
			start := time.Now()
			f.requireGateways(f.connect(), "1 -1")
			require.Equal(f.t, expected, time.Since(start))
		})
	}
}

func TestKnownAddressesOutlastAnOutageOfDNS(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var lookupCount atomic.Int32
		f.config.Endpoints = []string{"gateways.test:1"}
		f.config.LookupHost = func(context.Context, string) ([]string, error) {
			if lookupCount.Add(1) > 1 {
				return nil, &net.DNSError{}
			}
			return []string{"192.0.2.1", "192.0.2.2", "192.0.2.3"}, nil
		}
		l := f.connect()
		f.setState(0, gatewayKilled)
		f.requireGateways(l, "1 -1")
	})
}

func TestSlowDNSCanChangeTheAddresses(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var index atomic.Int32
		f.config.Endpoints = nil
		f.addSlowName(300*time.Millisecond, func() int { return int(index.Load()) })
		l := f.connect()
		index.Store(2)
		f.setState(0, gatewayKilled)
		time.Sleep(time.Second)
		f.requireGateways(l, "2 -1")
	})
}

func TestStalledHandshakeDoesNotHoldUpThePass(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.setState(0, gatewayStalled)
		start := time.Now()
		f.requireGateways(f.connect(), "1 -1")
		require.Equal(f.t, exclusiveDuration, time.Since(start))
	})
}

func TestRefusedAddressIsRetriedBesideASlowOne(t *testing.T) {
	for state, expected := range map[gatewayState]time.Duration{gatewayFrozen: initialInactivityTimeout, gatewayStalled: exclusiveDuration} {
		runWithFixture(t, func(f *fixture) {
			f.config.Endpoints = f.addresses[:2]
			f.setState(0, gatewayKilled)
			f.setState(1, state)
			l := f.newLink()
			updateLink(l, func() { l.ConnectInBackground("") })
			f.setState(0, gatewayHealthy)
			time.Sleep(expected)
			f.requireGateways(l, "0 -1")
		})
	}
}

func TestPreviousAddressIsDialedLast(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		l := f.connect()
		updateLink(l, l.connection.closeSocket)
		f.requireGateways(l, "1 -1")
	})
}
