package gatewaylink

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestResolverKeepsAddressesThroughOutageOfDNS(t *testing.T) {
	isAvailable := true
	resolver := newAddressResolver(Config{
		Endpoints: []string{"gateways.test:7401", "127.0.0.3:7401"}, DialTimeout: time.Minute,
		LookupHost: func(ctx context.Context, _ string) ([]string, error) {
			if isAvailable {
				return []string{"127.0.0.1", "::1"}, nil
			}
			<-ctx.Done()
			return nil, ctx.Err()
		},
	})
	expected := []gatewayAddress{{"gateways.test:7401", "127.0.0.1:7401"}, {"gateways.test:7401", "[::1]:7401"}, {"127.0.0.3:7401", "127.0.0.3:7401"}}
	addresses, err := resolver.listAddresses(t.Context())
	require.NoError(t, err)
	require.ElementsMatch(t, expected, addresses)

	isAvailable, resolver.lastConnected = false, gatewayAddress{"redirected.test:7401", expected[0].resolved}
	addresses, err = resolver.listAddresses(t.Context())
	require.ErrorContains(t, err, "gateways.test:7401")
	require.ElementsMatch(t, expected, addresses)
	require.Equal(t, expected[0], addresses[2])
}

func TestResolverLearnsNewAddressesFromSlowDNS(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var ip string
		resolver := newAddressResolver(Config{
			Endpoints: []string{"gateways.test:7401"}, DialTimeout: time.Minute,
			LookupHost: func(ctx context.Context, _ string) ([]string, error) {
				ips := []string{ip}
				sleepUntil(ctx, time.Now().Add(3*refreshTimeout/2))
				return ips, ctx.Err()
			},
		})
		ip = "127.0.0.1"
		_, err := resolver.listAddresses(t.Context())
		require.NoError(t, err)

		ip = "127.0.0.2"
		_, err = resolver.listAddresses(t.Context())
		require.Error(t, err)
		addresses, err := resolver.listAddresses(t.Context())
		require.NoError(t, err)
		require.Equal(t, []gatewayAddress{{"gateways.test:7401", "127.0.0.2:7401"}}, addresses)
	})
}
