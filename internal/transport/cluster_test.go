package transport

import (
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

const (
	testTimeout  = time.Minute
	pollInterval = 10 * time.Millisecond

	controlLane = peerpb.Lane_LANE_CONTROL
	dataLane    = peerpb.Lane_LANE_DATA
	bulkLane    = peerpb.Lane_LANE_BULK
)

var lastBatchID atomic.Uint64

// testNode reaches each other node through a proxy of its own.
type testNode struct {
	*Transport
	// datagramProxies maps each peer to the net.PacketConn at the address that this node has for it.
	datagramProxies sync.Map
	options         Options
	// listenAddress is nil while the node is stopped.
	listenAddress atomic.Pointer[string]
	// pathTo has the outgoing paths by node name.
	pathTo map[string]*networkPath
	// received maps batch IDs to envelopes.
	received       sync.Map
	duplicateCount atomic.Int64
}

// newCluster returns nodes that are not started. A name's first letter is its region.
func newCluster(t testing.TB, names ...string) []*testNode {
	directory := t.TempDir()
	require.NoError(t, pki.CreateAuthority(directory))
	var nodes []*testNode
	for _, name := range names {
		node := &testNode{pathTo: map[string]*networkPath{}}
		for _, other := range names {
			node.pathTo[other] = &networkPath{}
		}
		node.options = Options{
			Config: &config.Config{Cluster: "test", TLS: config.TLS{Directory: directory}}, Node: name,
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name),
			Deliver: func(envelope *peerpb.Envelope) {
				if _, isDuplicate := node.received.Swap(envelope.GetBatch().GetId(), envelope); isDuplicate {
					node.duplicateCount.Add(1)
				}
			},
		}
		require.NoError(t, pki.IssueNodeCertificate(directory, name, nil, pki.DefaultValidity))
		node.loadCredentials(t, name)
		nodes = append(nodes, node)
	}
	for _, from := range nodes {
		for i, to := range nodes {
			listener, datagramSocket := listenOnFreePort(t)
			from.datagramProxies.Store(names[i], datagramSocket)
			go runProxy(t.Context(), listener, to.listenAddress.Load, from.pathTo[names[i]], to.pathTo[from.options.Node])
			entry := config.Node{Name: names[i], Region: names[i][:1], PeerAddress: listener.Addr().String(), PeerListenAddress: "127.0.0.1:0"}
			from.options.Config.Nodes = append(from.options.Config.Nodes, entry)
		}
	}
	return nodes
}

// listenOnFreePort binds TCP and UDP. The kernel selects a port for one of them only.
func listenOnFreePort(t testing.TB) (net.Listener, net.PacketConn) {
	for {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		socket, err := net.ListenPacket("udp", listener.Addr().String())
		if err == nil {
			t.Cleanup(func() { socket.Close() })
			return listener, socket
		}
		listener.Close()
		require.ErrorIs(t, err, syscall.EADDRINUSE)
	}
}

func startCluster(t testing.TB, names ...string) []*testNode {
	nodes := newCluster(t, names...)
	startNodes(t, nodes...)
	return nodes
}

func startNodes(t testing.TB, nodes ...*testNode) {
	for _, node := range nodes {
		polltest.WaitUntil(t, testTimeout, func() (hasUDPPort bool) {
			var err error
			node.Transport, err = Start(node.options)
			require.NoError(t, err)
			if node.endpoint == nil {
				node.Close()
			}
			return node.endpoint != nil
		})
		node.listenAddress.Store(new(node.listener.Addr().String()))
		t.Cleanup(node.stopTransport)
	}
}

func (n *testNode) stopTransport() {
	n.listenAddress.Store(nil)
	n.Close()
}

func (n *testNode) loadCredentials(t testing.TB, name string) {
	directory := n.options.Config.TLS.Directory
	var err error
	n.options.Credentials, err = pki.LoadCredentials(pki.GetCertificatePath(directory, pki.AuthorityName), pki.GetCertificatePath(directory, name), pki.GetKeyPath(directory, name))
	require.NoError(t, err)
}

func (n *testNode) dialPeer(name string, lane peerpb.Lane) (*stream, error) {
	destination := n.findPeer(name)
	socket, err := net.Dial("tcp", destination.address)
	if err != nil {
		return nil, err
	}
	return n.openStream(socket, &link{peer: destination, lane: lane})
}

func newEnvelope(from, to string, lane peerpb.Lane, data []byte) *peerpb.Envelope {
	return &peerpb.Envelope{From: from, To: to, Lane: lane, Body: &peerpb.Envelope_Batch{Batch: &peerpb.Batch{Id: lastBatchID.Add(1), Segments: data}}}
}

func (n *testNode) sendData(to *testNode, lane peerpb.Lane, data []byte) *peerpb.Envelope {
	envelope := newEnvelope(n.name, to.options.Node, lane, data)
	n.Send(envelope)
	return envelope
}

func (n *testNode) hasReceived(expected *peerpb.Envelope) bool {
	envelope, isFound := n.received.Load(expected.GetBatch().GetId())
	return isFound && expected.EqualVT(envelope.(*peerpb.Envelope))
}

func (n *testNode) waitForEnvelopes(t testing.TB, envelopes ...*peerpb.Envelope) {
	t.Helper()
	for _, envelope := range envelopes {
		polltest.WaitUntil(t, testTimeout, func() bool { return n.hasReceived(envelope) })
	}
}

// setCut cuts or heals both directions between a and b.
func setCut(a, b *testNode, isCut bool) {
	a.pathTo[b.name].isCut.Store(isCut)
	b.pathTo[a.name].isCut.Store(isCut)
}
