package workload

import (
	"context"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

// proxiedClient is a client whose connections can be stalled or dropped without
// access to the servers.
type proxiedClient struct {
	*wanproxy.ClientProxy
	connection *client.Client
}

func (w *Workload) connectThroughProxy(ctx context.Context, region string) (*proxiedClient, error) {
	proxy, err := wanproxy.StartClientProxy(w.config.Endpoints[region]...)
	if err != nil {
		return nil, err
	}
	connection, err := w.connectClient(ctx, proxy.Endpoints)
	if err != nil {
		proxy.Close()
		return nil, err
	}
	return &proxiedClient{proxy, connection}, nil
}

// Close closes the client, and then its proxy.
func (p *proxiedClient) Close() {
	p.RestoreLinks()
	p.connection.Close()
	p.ClientProxy.Close()
}
