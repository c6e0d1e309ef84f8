package gatewaylink

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"time"
)

// refreshTimeout bounds the lookup of a name whose previous addresses can be used instead.
const refreshTimeout = 200 * time.Millisecond

// gatewayAddress is one address of a configured endpoint. Both fields are host:port, or unix:PATH.
type gatewayAddress struct{ endpoint, resolved string }

// CutSocketPath returns the PATH of an endpoint unix:PATH, which names a host agent.
func CutSocketPath(endpoint string) (path string, isLocal bool) {
	return strings.CutPrefix(endpoint, "unix:")
}

func (a gatewayAddress) isLocal() bool {
	_, isLocal := CutSocketPath(a.endpoint)
	return isLocal
}

func (a gatewayAddress) String() string {
	if a.endpoint == a.resolved {
		return a.endpoint
	}
	return fmt.Sprintf("%s (%s)", a.endpoint, a.resolved)
}

// addressResolver expands endpoints to addresses. A net.Dialer alone would stop at
// the first address that accepts a connection, which a frozen gateway's kernel does.
type addressResolver struct {
	config Config
	// addressesByEndpoint has the last successful lookup of each of config.Endpoints,
	// so that an outage of DNS does not prevent a failover.
	addressesByEndpoint [][]gatewayAddress
	lastConnected       gatewayAddress
}

func newAddressResolver(config Config) addressResolver {
	return addressResolver{config: config, addressesByEndpoint: make([][]gatewayAddress, len(config.Endpoints))}
}

// listAddresses returns all addresses in random order, and the errors of failed
// lookups. lastConnected comes last, because its connection has just failed. It
// is still listed, because a load balancer may choose another gateway this time.
// Host agents precede all gateways, because only they release locks on exit.
func (r *addressResolver) listAddresses(ctx context.Context) ([]gatewayAddress, error) {
	errs := make([]error, len(r.config.Endpoints))
	var agents []gatewayAddress
	var lookups sync.WaitGroup
	for index, endpoint := range r.config.Endpoints {
		if address := (gatewayAddress{endpoint, endpoint}); address.isLocal() {
			agents = append(agents, address)
		} else if host, port, _ := net.SplitHostPort(endpoint); r.config.LookupHost == nil || host == "" || net.ParseIP(host) != nil {
			r.addressesByEndpoint[index] = []gatewayAddress{{endpoint, endpoint}}
		} else {
			lookups.Go(func() { errs[index] = r.lookUpEndpoint(ctx, index, host, port) })
		}
	}
	lookups.Wait()
	addresses := slices.Concat(r.addressesByEndpoint...)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	if index := slices.Index(addresses, r.lastConnected); index >= 0 {
		addresses = append(slices.Delete(addresses, index, index+1), r.lastConnected)
	}
	return append(agents, addresses...), errors.Join(errs...)
}

func (r *addressResolver) lookUpEndpoint(ctx context.Context, index int, host, port string) error {
	timeout := r.config.DialTimeout
	if r.addressesByEndpoint[index] != nil {
		timeout = refreshTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	ips, err := r.config.LookupHost(ctx, host)
	if err == nil && len(ips) == 0 {
		err = errors.New("the host has no addresses")
	}
	endpoint := r.config.Endpoints[index]
	if err != nil {
		return fmt.Errorf("%s: %w", endpoint, err)
	}
	r.addressesByEndpoint[index] = nil
	for _, ip := range ips {
		r.addressesByEndpoint[index] = append(r.addressesByEndpoint[index], gatewayAddress{endpoint, net.JoinHostPort(ip, port)})
	}
	return nil
}
