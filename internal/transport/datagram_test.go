package transport

import (
	"bytes"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
	"github.com/cinderholt/meridian/internal/transport/datagram"
)

// confidentialText must not appear in any datagram.
var confidentialText = []byte("confidential text")

// startDatagramCluster is startCluster with UDP, which the other tests' proxies block. It
// returns once all nodes have sessions with the other regions.
func startDatagramCluster(t *testing.T, names ...string) []*testNode {
	nodes := newCluster(t, names...)
	for _, node := range nodes {
		node.options.ignoresSchedulingDelay = true
	}
	startNodes(t, nodes...)
	for _, from := range nodes {
		for _, to := range nodes {
			if from.region != to.region {
				socket, _ := from.datagramProxies.Load(to.name)
				go forwardDatagrams(t, socket.(net.PacketConn), to, from.pathTo[to.name])
			}
		}
	}
	waitForSessions(t, nodes)
	return nodes
}

// waitForSessions sends an envelope in each direction, because a node opens its session on first use.
func waitForSessions(t *testing.T, nodes []*testNode) {
	for _, from := range nodes {
		for _, to := range nodes {
			if from.region != to.region {
				from.sendData(to, controlLane, nil)
				polltest.WaitUntil(t, testTimeout, func() bool { return from.findPeer(to.name).sessions.outgoing.Load() != nil })
			}
		}
	}
}

func forwardDatagrams(t *testing.T, socket net.PacketConn, to *testNode, path *networkPath) {
	buffer := make([]byte, datagram.MaxSize)
	for {
		size, _, err := socket.ReadFrom(buffer)
		if err != nil {
			return
		}
		if bytes.Contains(buffer[:size], confidentialText) {
			t.Error("a datagram is not encrypted")
		}
		if target := to.listenAddress.Load(); target != nil && !path.isCut.Load() {
			_, _ = socket.WriteTo(buffer[:size], net.UDPAddrFromAddrPort(netip.MustParseAddrPort(*target)))
		}
	}
}

// setTCPStalled leaves only datagrams between nodes, or ends that.
func setTCPStalled(nodes []*testNode, isStalled bool) {
	for _, node := range nodes {
		for _, path := range node.pathTo {
			path.isStalled.Store(isStalled)
		}
	}
}

func TestDatagramsBypassStalledTCPWithoutDuplicates(t *testing.T) {
	t.Parallel()
	nodes := startDatagramCluster(t, "a1", "b1")
	setTCPStalled(nodes, true)
	retryUntilDelivered(t, nodes[0], nodes[1], controlLane)
	for lane := range laneCount {
		// An envelope is copied for 3 s at most, so a starved sender must repeat it, as every caller does.
		var sent []*peerpb.Envelope
		var sentAt time.Time
		polltest.WaitUntil(t, testTimeout, func() bool {
			if time.Since(sentAt) > 3*time.Second {
				// Only a late acknowledgement on another lane starts the copies of the bulk lane.
				nodes[0].sendData(nodes[1], controlLane, nil)
				sent, sentAt = append(sent, nodes[0].sendData(nodes[1], lane, bytes.Repeat(confidentialText, 1000))), time.Now()
			}
			return slices.ContainsFunc(sent, nodes[1].hasReceived)
		})
	}
	setTCPStalled(nodes, false)
	polltest.WaitUntil(t, testTimeout, func() bool { return nodes[1].counters.receivedBytes.Load() > uint64(1000*len(confidentialText)) })
	require.Zero(t, nodes[1].duplicateCount.Load())
}

func TestDatagramsAreRelayedAroundACut(t *testing.T) {
	t.Parallel()
	nodes := startDatagramCluster(t, "a1", "b1", "c1")
	setTCPStalled(nodes, true)
	setCut(nodes[0], nodes[1], true)
	retryUntilDelivered(t, nodes[0], nodes[1], dataLane)
	require.NotZero(t, nodes[2].counters.forwardedDatagrams.Load())
}

func TestRestartedPeerGetsANewSession(t *testing.T) {
	t.Parallel()
	nodes := startDatagramCluster(t, "a1", "b1")
	nodes[1].stopTransport()
	startNodes(t, nodes[1])
	polltest.WaitUntil(t, testTimeout, func() bool { return nodes[0].counters.datagramSessions.Load() > 1 })
	waitForSessions(t, nodes)
	setTCPStalled(nodes, true)
	retryUntilDelivered(t, nodes[0], nodes[1], controlLane)
}

func TestDatagramsStopDuringSaturationAndThenResume(t *testing.T) {
	t.Parallel()
	nodes := startDatagramCluster(t, "a1", "b1")
	nodes[0].scheduling.remainingSaturatedTicks.Store(1)
	setTCPStalled(nodes, true)
	polltest.WaitUntil(t, testTimeout, func() bool {
		nodes[0].sendData(nodes[1], controlLane, nil)
		return nodes[0].counters.inactivityPeriods.Load() > 0
	})
	envelope := nodes[0].sendData(nodes[1], controlLane, nil)
	require.Never(t, func() bool { return nodes[1].hasReceived(envelope) }, time.Second, pollInterval)
	nodes[0].scheduling.remainingSaturatedTicks.Store(0)
	retryUntilDelivered(t, nodes[0], nodes[1], controlLane)
}

func TestRevocationClosesSessions(t *testing.T) {
	t.Parallel()
	nodes := startDatagramCluster(t, "a1", "b1")
	sessions := &nodes[1].findPeer("a1").sessions
	sessions.mutex.Lock()
	open := append(slices.Clone(sessions.incoming), sessions.outgoing.Load())
	sessions.mutex.Unlock()

	directory := nodes[0].options.Config.TLS.Directory
	serial, err := pki.ReadSerial(directory, "a1")
	require.NoError(t, err)
	require.NoError(t, pki.RevokeCertificate(directory, serial, "a1"))
	require.NoError(t, nodes[1].credentials.Reload())
	require.NotEmpty(t, nodes[1].credentials.RecheckPeers())
	for _, s := range open {
		polltest.WaitUntil(t, testTimeout, func() bool {
			_, err := s.Write(nil)
			return datagram.IsClosed(err)
		})
	}
}

func TestInvalidDatagramsAreDropped(t *testing.T) {
	t.Parallel()
	nodes := startDatagramCluster(t, "a1", "b1", "b2", "c1")
	invalid := []*peerpb.LinkPacket{
		{Destination: "b2"}, {Destination: "unknown"}, {Destination: "c1", Origin: "b2"}, {Origin: "b2"}, {Origin: "unknown"},
		{Fragments: []*peerpb.Fragment{{Lane: uint32(laneCount)}}},
		{Fragments: []*peerpb.Fragment{{Size: 1, Index: 1, Data: []byte{0}}}},
		{Fragments: []*peerpb.Fragment{{Size: 1, Data: []byte{0xff}}}},
	}
	for _, packet := range invalid {
		nodes[0].writeDatagram(nodes[0].findPeer("b1"), protocol.Marshal(packet))
	}
	polltest.WaitUntil(t, testTimeout, func() bool { return nodes[1].counters.droppedInvalid.Load() == uint64(len(invalid)) })
}
