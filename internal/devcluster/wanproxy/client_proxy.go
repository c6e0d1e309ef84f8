package wanproxy

import "time"

// ClientProxy carries one client's connections to a set of servers, with no delay at first.
type ClientProxy struct {
	// Endpoints has the loopback address that replaces each server's.
	Endpoints           []string
	Requests, Responses *Link
	network             *Network
}

// StartClientProxy listens on a free port for each of serverAddresses.
func StartClientProxy(serverAddresses ...string) (*ClientProxy, error) {
	const clientSite, serverSite = "client", "server"
	network := NewNetwork(func(_, _ string) time.Duration { return 0 })
	p := &ClientProxy{Requests: network.Link(clientSite, serverSite), Responses: network.Link(serverSite, clientSite), network: network}
	for _, address := range serverAddresses {
		endpoint, err := network.AddRoute(Route{From: clientSite, To: serverSite, ListenAddress: "127.0.0.1:0", TargetAddress: address})
		if err != nil {
			network.Close()
			return nil, err
		}
		p.Endpoints = append(p.Endpoints, endpoint)
	}
	return p, nil
}

// CutLinks stalls both directions.
func (p *ClientProxy) CutLinks() {
	p.Requests.Cut()
	p.Responses.Cut()
}

// RestoreLinks delivers the stalled bytes, and ends every cut and delay.
func (p *ClientProxy) RestoreLinks() {
	for _, link := range []*Link{p.Responses, p.Requests} {
		link.SetConditions(Conditions{})
		link.Restore()
	}
}

// DropConnections discards the bytes in transit, and ends every cut and delay.
func (p *ClientProxy) DropConnections() {
	p.network.DropConnections()
	p.RestoreLinks()
}

// Close closes every listener and connection.
func (p *ClientProxy) Close() { p.network.Close() }
