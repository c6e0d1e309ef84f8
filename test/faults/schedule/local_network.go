package schedule

import (
	"errors"
	"time"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/devcluster/wanproxy"
)

// localPeers stands for the other nodes of a replica's region.
const localPeers = "local peers"

// LocalNetwork can stall what a replica receives from its own region. The dev
// cluster's emulator covers only the links between regions.
type LocalNetwork struct {
	network *wanproxy.Network
	err     error
}

// NewLocalNetwork returns a network that the caller must close.
func NewLocalNetwork() *LocalNetwork {
	return &LocalNetwork{network: wanproxy.NewNetwork(func(_, _ string) time.Duration { return 0 })}
}

// RouteReplicas makes a proxy the peer address of each replica in cfg. Listen
// addresses do not change, and the dev cluster still routes the other regions
// through its own emulator. Close reports a proxy that could not start.
func (n *LocalNetwork) RouteReplicas(cfg *config.Config) {
	for index, node := range cfg.Nodes {
		if node.Group != "" {
			address, err := n.network.AddRoute(wanproxy.Route{From: localPeers, To: node.Name, ListenAddress: "127.0.0.1:0", TargetAddress: node.PeerListenAddress})
			cfg.Nodes[index].PeerAddress, n.err = address, errors.Join(n.err, err)
		}
	}
}

// Close stops the proxies.
func (n *LocalNetwork) Close() error {
	n.network.Close()
	return n.err
}

// getInboundLink carries all messages to replica, because a node sends only on
// the connections that it dialed.
func (n *LocalNetwork) getInboundLink(replica string) *wanproxy.Link {
	return n.network.Link(localPeers, replica)
}
