package gatewaylink

import (
	"context"
	"errors"
	"fmt"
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
	// endpoints is in the order of config.Endpoints.
	endpoints []endpointResolver
	// lastConnected is set, under the link's mutex, by the goroutine that owns the dialer.
	lastConnected gatewayAddress
}

func newAddressResolver(config Config) addressResolver {
	return addressResolver{config: config, endpoints: make([]endpointResolver, len(config.Endpoints))}
}

// listAddresses returns all addresses in the order of the host's affinity, and the errors of failed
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
		} else {
			lookups.Go(func() { errs[index] = r.endpoints[index].refreshAddresses(ctx, &r.config, endpoint) })
		}
	}
	lookups.Wait()
	var addresses []gatewayAddress
	for _, endpoint := range r.endpoints {
		addresses = append(addresses, endpoint.addresses...)
	}
	sortByAffinity(addresses, r.config.HostID)
	// After a redirect, lastConnected can have another endpoint than the listed one.
	if index := slices.IndexFunc(addresses, func(a gatewayAddress) bool { return a.resolved == r.lastConnected.resolved }); index >= 0 {
		addresses = slices.Concat(addresses[:index], addresses[index+1:], addresses[index:index+1])
	}
	return append(agents, addresses...), errors.Join(errs...)
}

// resolveEndpoint returns the addresses of an endpoint that need not be configured.
func (r *addressResolver) resolveEndpoint(ctx context.Context, endpoint string) ([]gatewayAddress, error) {
	var resolver endpointResolver
	err := resolver.refreshAddresses(ctx, &r.config, endpoint)
	return slices.DeleteFunc(resolver.addresses, gatewayAddress.isLocal), err
}

// endpointResolver keeps the last successful lookup of one endpoint, so that an
// outage of DNS does not prevent a failover.
type endpointResolver struct {
	addresses []gatewayAddress
	// pending is nil unless a lookup's result has yet to be received. A lookup outlasts
	// refreshTimeout, or a DNS server that is always slower could never change the addresses.
	pending chan lookupResult
}

type lookupResult struct {
	ips []string
	err error
}

func (r *endpointResolver) refreshAddresses(ctx context.Context, config *Config, endpoint string) error {
	host, port, _ := net.SplitHostPort(endpoint)
	if config.LookupHost == nil || host == "" || net.ParseIP(host) != nil {
		r.addresses = []gatewayAddress{{endpoint, endpoint}}
		return nil
	}
	ips, err := r.awaitLookup(ctx, config, host)
	if err == nil && len(ips) == 0 {
		err = errors.New("the host has no addresses")
	}
	if err != nil {
		return fmt.Errorf("%s: %w", endpoint, err)
	}
	r.addresses = nil
	for _, ip := range ips {
		r.addresses = append(r.addresses, gatewayAddress{endpoint, net.JoinHostPort(ip, port)})
	}
	return nil
}

func (r *endpointResolver) awaitLookup(ctx context.Context, config *Config, host string) ([]string, error) {
	if r.pending == nil {
		r.pending = make(chan lookupResult, 1)
		go func(results chan<- lookupResult) {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), config.DialTimeout)
			defer cancel()
			ips, err := config.LookupHost(ctx, host)
			results <- lookupResult{ips, err}
		}(r.pending)
	}
	timeout := config.DialTimeout
	if r.addresses != nil {
		timeout = refreshTimeout
	}
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	select {
	case result := <-r.pending:
		r.pending = nil
		return result.ips, result.err
	case <-waitContext.Done():
		return nil, waitContext.Err()
	}
}
