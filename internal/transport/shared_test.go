package transport

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

func (n *testNode) sendsOnAdoptedConnection(to *testNode) bool {
	link := n.findPeer(to.name).links[dataLane]
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return link.connection != nil && link.connection.isAdoptable
}

func TestOnlyALowerNameInTheRegionSharesItsConnection(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, "a1", "b1", "b2", "b3")
	replier := nodes[2]
	for requester, expected := range map[*testNode]bool{nodes[0]: false, nodes[1]: true, nodes[3]: false} {
		retryUntilDelivered(t, requester, replier, dataLane)
		retryUntilDelivered(t, replier, requester, dataLane)
		require.Equal(t, expected, replier.sendsOnAdoptedConnection(requester), requester.name)
	}
}

func TestSharingResumesAfterARestartOfEitherNode(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, "a1", "a2")
	for _, restarted := range []*testNode{nodes[0], nodes[1], nodes[0]} {
		restarted.stopTransport()
		startNodes(t, restarted)
		retryUntilDelivered(t, nodes[1], nodes[0], dataLane)
		retryUntilDelivered(t, nodes[0], nodes[1], dataLane)
		require.True(t, nodes[1].sendsOnAdoptedConnection(nodes[0]))
	}
}

func TestSharedConnectionCarriesBacklogsInBothDirections(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, "a1", "a2")
	retryUntilDelivered(t, nodes[0], nodes[1], dataLane)
	polltest.WaitUntil(t, testTimeout, func() bool {
		nodes[0].sendData(nodes[1], dataLane, nil)
		nodes[1].sendData(nodes[0], dataLane, nil)
		return nodes[1].sendsOnAdoptedConnection(nodes[0])
	})
	// Each round is short, because a queue drops messages that have waited for 3 s.
	data := make([]byte, 12<<20)
	for _, sizes := range [][]int{{len(data)}, {1 << 20, 1, 100 << 10, 100}, {100 << 10, 100 << 10, 1, 1 << 20, 1}} {
		var sent [2][]*peerpb.Envelope
		for i := range 2 * len(sizes) {
			sent[i%2] = append(sent[i%2], nodes[i%2].sendData(nodes[1-i%2], dataLane, data[:sizes[i/2]]))
		}
		nodes[1].waitForEnvelopes(t, sent[0]...)
		nodes[0].waitForEnvelopes(t, sent[1]...)
	}

	// Each node owes an acknowledgement that no later message can carry.
	for i, node := range nodes {
		link := node.findPeer(nodes[1-i].name).links[dataLane]
		polltest.WaitUntil(t, testTimeout, func() bool {
			link.mutex.Lock()
			defer link.mutex.Unlock()
			return !link.lastPingAt.IsZero() && link.unansweredSince.IsZero()
		})
	}
}

func TestDiallerThatDoesNotShareGetsOnlyEmptyFrames(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, "a1", "a2")
	dialler, acceptor := nodes[0], nodes[1]
	socket, err := net.Dial("tcp", dialler.findPeer("a2").address)
	require.NoError(t, err)
	stream := newStream(t.Context(), socket)
	require.NoError(t, dialler.sendHello(stream, hello{Cluster: "test", From: "a1", To: "a2", Lane: dataLane, ProcessID: releasePrefix + "first"}))
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	for range 2 {
		require.NoError(t, stream.writeAll(protocol.AppendFrame(nil, nil)))
		payload, err := stream.frames.ReadFrame()
		require.NoError(t, err)
		require.Empty(t, payload)
		retryUntilDelivered(t, acceptor, dialler, dataLane)
	}
}

func TestSecondProcessWithANodeNameReceivesNoMessage(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, "a1", "a2")
	socket, err := net.Dial("tcp", nodes[0].findPeer("a2").address)
	require.NoError(t, err)
	stream := newStream(t.Context(), socket)
	require.NoError(t, nodes[0].sendHello(stream, hello{Cluster: "test", From: "a1", To: "a2", Lane: dataLane, IsShared: true, ProcessID: releasePrefix + "second"}))
	require.NoError(t, stream.writeAll(protocol.AppendFrame(nil, nil)))
	_, err = stream.frames.ReadFrame()
	require.NoError(t, err)
	nodes[0].waitForEnvelopes(t, nodes[1].sendData(nodes[0], dataLane, []byte("x")))
}

func TestPeerOfAnObsoleteReleaseIsRejected(t *testing.T) {
	t.Parallel()
	dialler := startCluster(t, "a1", "a2")[0]
	socket, err := net.Dial("tcp", dialler.findPeer("a2").address)
	require.NoError(t, err)
	err = dialler.sendHello(newStream(t.Context(), socket), hello{Cluster: "test", From: "a1", To: "a2"})
	require.ErrorContains(t, err, "a release before 0.7.0")
}
