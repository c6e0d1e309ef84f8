package conformance_test

import (
	"testing"
	"time"

	"github.com/cinderholt/meridian/internal/wanproxy"
)

// proxy carries the connections from the client under test to one gateway.
type proxy struct {
	route               wanproxy.Route
	network             *wanproxy.Network
	requests, responses *wanproxy.Link
}

func startProxy(t *testing.T, gatewayAddress string) *proxy {
	p := &proxy{route: wanproxy.Route{From: "client", To: "gateway", ListenAddress: "127.0.0.1:0", TargetAddress: gatewayAddress}}
	p.openNetwork(t)
	t.Cleanup(func() { p.network.Close() })
	return p
}

func (p *proxy) openNetwork(t *testing.T) {
	p.network = wanproxy.NewNetwork(func(_, _ string) time.Duration { return 0 })
	p.requests, p.responses = p.network.Link(p.route.From, p.route.To), p.network.Link(p.route.To, p.route.From)
	// A child process holds a copy of the previous listener between its fork and exec.
	waitUntil(t, "the proxy listens on "+p.route.ListenAddress, func() bool {
		address, err := p.network.AddRoute(p.route)
		if err == nil {
			p.route.ListenAddress = address
		}
		return err == nil
	})
}

// proxies applies a fault to every gateway.
type proxies []*proxy

func (all proxies) delayResponses(delay time.Duration) {
	for _, p := range all {
		p.responses.SetConditions(wanproxy.Conditions{Delay: delay})
	}
}

func (all proxies) stallRequests() {
	for _, p := range all {
		p.requests.Cut()
	}
}

func (all proxies) stallResponses() {
	for _, p := range all {
		p.responses.Cut()
	}
}

// restoreLinks delivers the stalled bytes, and ends every fault.
func (all proxies) restoreLinks() {
	all.delayResponses(0)
	for _, p := range all {
		p.responses.Restore()
		p.requests.Restore()
	}
}

// dropConnections discards the stalled bytes, and ends every fault.
func (all proxies) dropConnections(t *testing.T) {
	for _, p := range all {
		p.network.Close()
		p.openNetwork(t)
	}
}
