package workload

import (
	"context"
	"slices"
	"time"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/wanproxy"
)

// proxiedClient is a client whose connections can be stalled or dropped without
// access to the servers.
type proxiedClient struct {
	connection          *client.Client
	endpoints           []string
	listenAddresses     []string
	network             *wanproxy.Network
	requests, responses *wanproxy.Link
}

func (w *Workload) connectThroughProxy(ctx context.Context, region string) (*proxiedClient, error) {
	endpoints := w.config.Endpoints[region]
	p := &proxiedClient{endpoints: endpoints, listenAddresses: slices.Repeat([]string{"127.0.0.1:0"}, len(endpoints))}
	err := p.startProxy()
	if err == nil {
		p.connection, err = w.connectClient(ctx, p.listenAddresses)
	}
	if err != nil {
		p.network.Close()
		return nil, err
	}
	return p, nil
}

func (p *proxiedClient) startProxy() (err error) {
	const clientSite, gatewaySite = "client", "gateway"
	p.network = wanproxy.NewNetwork(func(_, _ string) time.Duration { return 0 })
	p.requests, p.responses = p.network.Link(clientSite, gatewaySite), p.network.Link(gatewaySite, clientSite)
	for index, endpoint := range p.endpoints {
		route := wanproxy.Route{From: clientSite, To: gatewaySite, ListenAddress: p.listenAddresses[index], TargetAddress: endpoint}
		if p.listenAddresses[index], err = p.network.AddRoute(route); err != nil {
			return err
		}
	}
	return nil
}

// dropConnections discards the bytes in transit and ends any cut.
func (p *proxiedClient) dropConnections() error {
	p.network.Close()
	return p.startProxy()
}

func (p *proxiedClient) cutLinks() {
	p.requests.Cut()
	p.responses.Cut()
}

func (p *proxiedClient) restoreLinks() {
	p.requests.Restore()
	p.responses.Restore()
}

func (p *proxiedClient) close() {
	p.restoreLinks()
	p.connection.Close()
	p.network.Close()
}
