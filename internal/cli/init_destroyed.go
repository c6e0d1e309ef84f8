package cli

// `init --destroyed` is checked like `attest destroyed`: it is rejected while one of the nodes answers.
// A node that is merely cut off looks destroyed to both.

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cinderholt/meridian/internal/config"
)

// destroyedProbeTimeout covers two retransmissions of a lost SYN.
const destroyedProbeTimeout = 4 * time.Second

// destroyedNode is one element of --destroyed.
type destroyedNode struct{ name, peerAddress string }

// parseDestroyedNodes reads NODE or NODE=HOST:PORT. savedAddresses, which is indexed by node, supplies the default.
func parseDestroyedNodes(arguments []string, savedAddresses map[string]string) (nodes []destroyedNode) {
	for _, argument := range arguments {
		name, address, hasAddress := strings.Cut(argument, "=")
		if !hasAddress {
			address = savedAddresses[name]
		}
		nodes = append(nodes, destroyedNode{name, address})
	}
	return nodes
}

// checkNodesAreSilent fails unless the peer address of each of nodes is known, and accepts no connection.
func checkNodesAreSilent(ctx context.Context, cfg *config.Config, nodes []destroyedNode) error {
	for _, node := range nodes {
		if node.peerAddress == "" {
			return newUsageError("the backup has no peer_address of node %[1]q, "+
				"so pass the one that it had: --destroyed %[1]s=HOST:PORT", node.name)
		}
		if _, port, err := net.SplitHostPort(node.peerAddress); err != nil || port == "" {
			return newUsageError("the address of node %q in --destroyed (%q) must be HOST:PORT", node.name, node.peerAddress)
		}
	}
	probes, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		// The restore awaits a configured node, which cannot start until the address is free.
		if !slices.ContainsFunc(cfg.Nodes, func(listed config.Node) bool {
			return listed.PeerAddress == node.peerAddress && (listed.Voter || listed.IsReplica())
		}) {
			probes.Go(func() error { return node.checkSilent(ctx) })
		}
	}
	return probes.Wait()
}

// checkSilent needs no handshake, so it also finds a paused process.
func (n destroyedNode) checkSilent(ctx context.Context) error {
	connection, err := (&net.Dialer{Timeout: destroyedProbeTimeout}).DialContext(ctx, "tcp", n.peerAddress)
	if err == nil {
		return errors.Join(fmt.Errorf("nothing was initialized: --destroyed names node %q, "+
			"but its peer address %s accepts connections; "+
			"stop that process and erase its data, or add its [[node]] table again", n.name, n.peerAddress), connection.Close())
	}
	lookupErr, isLookupErr := errors.AsType[*net.DNSError](err)
	_, isInvalidAddress := errors.AsType[*net.AddrError](err)
	if isLookupErr && !lookupErr.IsNotFound || isInvalidAddress {
		return fmt.Errorf("nothing was initialized: node %[1]q was not contacted: %[2]w; "+
			"repeat the command, or pass --destroyed %[1]s=IP:PORT", n.name, err)
	}
	return ctx.Err()
}
