package gatewaylink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"
)

// refreshTimeout is how long a pass waits for lookups before it starts with the addresses that are known.
const refreshTimeout = 50 * time.Millisecond

var errPendingLookup = errors.New("the lookup has not finished")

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
// It is safe for concurrent use.
type addressResolver struct {
	config Config

	mutex sync.Mutex
	// endpoints is in the order of config.Endpoints.
	endpoints []endpointState
	// lookupFinished is closed and replaced at the end of each lookup.
	lookupFinished chan struct{}
}

type endpointState struct {
	// addresses is from the last successful lookup, so that an outage of DNS does not prevent a failover.
	addresses []gatewayAddress
	// err explains why addresses is empty.
	err             error
	isLookupPending bool
}

func newAddressResolver(config Config) *addressResolver {
	return &addressResolver{config: config, endpoints: make([]endpointState, len(config.Endpoints)), lookupFinished: make(chan struct{})}
}

// refreshAddresses starts a lookup for each name that has none in progress, and waits for those for up to
// refreshTimeout. They outlast ctx, or a DNS server that is always slower could never change the addresses.
func (r *addressResolver) refreshAddresses(ctx context.Context) {
	finished, startedCount := make(chan struct{}, len(r.endpoints)), 0
	r.mutex.Lock()
	for index, endpoint := range r.config.Endpoints {
		state, address := &r.endpoints[index], gatewayAddress{endpoint, endpoint}
		host, _, _ := net.SplitHostPort(endpoint)
		if address.isLocal() || r.config.LookupHost == nil || host == "" || net.ParseIP(host) != nil {
			state.addresses = []gatewayAddress{address}
		} else if !state.isLookupPending {
			state.isLookupPending, state.err = true, cmp.Or(state.err, errPendingLookup)
			startedCount++
			go func() {
				r.lookUpEndpoint(context.WithoutCancel(ctx), endpoint, state)
				finished <- struct{}{}
			}()
		}
	}
	r.mutex.Unlock()
	for timeout := time.After(refreshTimeout); startedCount > 0; startedCount-- {
		select {
		case <-finished:
		case <-timeout:
			return
		}
	}
}

func (r *addressResolver) lookUpEndpoint(ctx context.Context, endpoint string, state *endpointState) {
	ctx, cancel := context.WithTimeout(ctx, r.config.DialTimeout)
	defer cancel()
	host, port, _ := net.SplitHostPort(endpoint)
	ips, err := r.config.LookupHost(ctx, host)

	r.mutex.Lock()
	defer r.mutex.Unlock()
	state.isLookupPending, state.err = false, cmp.Or(err, errors.New("the host has no addresses"))
	if err == nil && len(ips) > 0 {
		state.addresses = nil
		for _, ip := range ips {
			state.addresses = append(state.addresses, gatewayAddress{endpoint, net.JoinHostPort(ip, port)})
		}
	}
	close(r.lookupFinished)
	r.lookupFinished = make(chan struct{})
}

// listAddresses returns the known addresses in the order of the host's affinity, and the errors of the
// endpoints that have none. Host agents precede all gateways, because only they release locks on exit.
// lookupFinished is nil unless a lookup is in progress.
func (r *addressResolver) listAddresses() (addresses []gatewayAddress, lookupFinished <-chan struct{}, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var agents []gatewayAddress
	for index, state := range r.endpoints {
		if state.isLookupPending {
			lookupFinished = r.lookupFinished
		}
		switch {
		case len(state.addresses) == 0:
			err = errors.Join(err, fmt.Errorf("%s: %w", r.config.Endpoints[index], state.err))
		case state.addresses[0].isLocal():
			agents = append(agents, state.addresses...)
		default:
			addresses = append(addresses, state.addresses...)
		}
	}
	sortByAffinity(addresses, r.config.HostID)
	return append(agents, addresses...), lookupFinished, err
}
