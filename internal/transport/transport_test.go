package transport

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/cinderholt/meridian/internal/config"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
	"github.com/cinderholt/meridian/internal/testutil/polltest"
)

// retryUntilDelivered sends envelopes until one arrives, and logs how long that took.
func retryUntilDelivered(t *testing.T, from, to *testNode, lane peerpb.Lane) {
	t.Helper()
	startedAt := time.Now()
	var sent []*peerpb.Envelope
	polltest.WaitUntil(t, testTimeout, func() bool {
		sent = append(sent, from.sendData(to, lane, nil))
		return slices.ContainsFunc(sent, to.hasReceived)
	})
	t.Logf("%s to %s on %s: delivered after %s", from.name, to.name, lane, time.Since(startedAt).Round(time.Millisecond))
}

func TestEnvelopesArriveIntactOnEveryLane(t *testing.T) {
	t.Parallel()
	data := make([]byte, 20<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, usesTLS := range []bool{true, false} {
		nodes := newCluster(t, "a1", "a2")
		if !usesTLS {
			nodes[0].options.Credentials, nodes[1].options.Credentials = nil, nil
		}
		startNodes(t, nodes...)
		var sent []*peerpb.Envelope
		for i := range 300 {
			sent = append(sent, nodes[0].sendData(nodes[1], peerpb.Lane(i)%laneCount, data[i:][:1<<(i%19)]))
			if i%19 == 18 { // A longer backlog would expire on a busy machine.
				nodes[1].waitForEnvelopes(t, sent[i-18:]...)
			}
		}
		nodes[1].waitForEnvelopes(t, sent...)
		nodes[1].waitForEnvelopes(t, nodes[0].sendData(nodes[1], bulkLane, data))
	}
}

func TestAnyLaneOpensTheDataLane(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, "a1", "b1")
	retryUntilDelivered(t, nodes[0], nodes[1], controlLane)
	link := nodes[0].findPeer("b1").links[dataLane]
	polltest.WaitUntil(t, testTimeout, func() bool {
		link.mutex.Lock()
		defer link.mutex.Unlock()
		return link.connection != nil
	})
	require.Zero(t, nodes[1].GetCounters()["transport_dialled_connections"])
}

func TestHandshakeRejectsMismatches(t *testing.T) {
	t.Parallel()
	for expected, misconfigure := range map[string]func(dialler, acceptor *testNode){
		`cluster of node "a1" ("other") must be "test"`: func(dialler, _ *testNode) { dialler.options.Config.Cluster = "other" },
		`generation of node "a1" (1) must be 0`:         func(dialler, _ *testNode) { dialler.options.Config.Generation = 1 },
		`presented the certificate of node "c1"`:        func(dialler, _ *testNode) { dialler.loadCredentials(t, "c1") },
		`certificate is for node "c1", expected "b1"`:   func(_, acceptor *testNode) { acceptor.loadCredentials(t, "c1") },
		`node "a1" is not a peer`:                       func(_, acceptor *testNode) { acceptor.options.Config.Nodes[0].Name = "a2" },
		`a peer needs a node certificate`: func(dialler, _ *testNode) {
			require.NoError(t, pki.IssueClientCertificate(dialler.options.Config.TLS.Directory, "client", time.Hour))
			dialler.loadCredentials(t, "client")
		},
		`peer_address of node "b1" leads to node "c1"`: func(dialler, acceptor *testNode) {
			dialler.options.Credentials, acceptor.options.Credentials, acceptor.options.Node = nil, nil, "c1"
		},
	} {
		nodes := newCluster(t, "a1", "b1", "c1")
		misconfigure(nodes[0], nodes[1])
		startNodes(t, nodes[:2]...)
		_, err := nodes[0].dialPeer("b1", controlLane)
		require.ErrorContains(t, err, expected)
	}
}

func TestInvalidEnvelopesAreDropped(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, "a1", "b1", "a2", "b2", "c1")
	sender, receiver := nodes[0], nodes[1]
	sender.Send(newEnvelope("a1", "unknown", controlLane, nil))
	sender.Send(newEnvelope("a1", "b1", laneCount, nil))
	require.EqualValues(t, 2, sender.counters.droppedInvalid.Load())

	stream, err := sender.dialPeer("b1", controlLane)
	require.NoError(t, err)
	routes := [][2]string{{"a2", "b1"}, {"b2", "b1"}, {"b1", "b1"}, {"unknown", "b1"}, {"a1", "b2"}, {"a1", "unknown"}, {"a2", "c1"}}
	var frames []byte
	for _, route := range routes {
		m := newMessage(kindEnvelope, newEnvelope(route[0], route[1], controlLane, nil))
		frames = protocol.AppendMessageFrame(frames, &m, m.size)
	}
	require.NoError(t, stream.writeAll(protocol.AppendFrame(frames, []byte{byte(kindEnvelope), 0xff})))
	polltest.WaitUntil(t, testTimeout, func() bool {
		_, err := stream.frames.ReadFrame()
		return err != nil // The malformed frame closes the connection.
	})
	require.EqualValues(t, len(routes), receiver.counters.droppedInvalid.Load())
	for _, envelope := range receiver.received.Range {
		t.Errorf("delivered %v", envelope)
	}
}

func TestSetConfigRemovesAndAddsPeers(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, "a1", "a2")
	retryUntilDelivered(t, nodes[0], nodes[1], dataLane)
	complete := nodes[1].options.Config
	nodes[1].SetConfig(&config.Config{Nodes: complete.Nodes[1:]})
	polltest.WaitUntil(t, testTimeout, func() bool { return nodes[1].counters.rejectedIncoming.Load() > 0 })
	nodes[1].SetConfig(complete)
	retryUntilDelivered(t, nodes[0], nodes[1], dataLane)
}

func TestQueueDropsWhenFullOrStale(t *testing.T) {
	t.Parallel()
	nodes := newCluster(t, "a1", "a2")
	startNodes(t, nodes[0])
	data := make([]byte, queueLimitsByLane[controlLane].maxSize/4)
	for range 10 {
		nodes[0].sendData(nodes[1], controlLane, data)
	}
	require.EqualValues(t, 6, nodes[0].counters.droppedFull.Load())
	polltest.WaitUntil(t, testTimeout, func() bool { return nodes[0].counters.droppedStale.Load() == 4 })
	startNodes(t, nodes[1])
	retryUntilDelivered(t, nodes[0], nodes[1], controlLane)
}

func TestTrafficResumesAfterRestart(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, "a1", "a2")
	retryUntilDelivered(t, nodes[0], nodes[1], dataLane)
	nodes[1].stopTransport()
	polltest.WaitUntil(t, testTimeout, func() bool { return nodes[0].counters.dialFailures.Load() >= 5 })
	startNodes(t, nodes[1])
	retryUntilDelivered(t, nodes[0], nodes[1], dataLane)
}

func TestTrafficResumesAfterBlackholeWithinRegion(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, "a1", "a2", "b1")
	retryUntilDelivered(t, nodes[0], nodes[1], dataLane)
	setCut(nodes[0], nodes[1], true)
	polltest.WaitUntil(t, testTimeout, func() bool {
		nodes[0].sendData(nodes[1], dataLane, nil)
		return nodes[0].counters.dialFailures.Load() > 0
	})
	setCut(nodes[0], nodes[1], false)
	retryUntilDelivered(t, nodes[0], nodes[1], dataLane)
	require.Zero(t, nodes[2].counters.receivedMessages.Load(), "a link within a region has no relay")
}

func TestLatencySpikeLosesNothing(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, "a1", "b1", "c1")
	sender, receiver := nodes[0], nodes[1]
	sender.pathTo["b1"].delay.Store(int64(125 * time.Millisecond))
	receiver.pathTo["a1"].delay.Store(int64(125 * time.Millisecond))
	retryUntilDelivered(t, sender, receiver, dataLane)
	var sent []*peerpb.Envelope
	for i := range 300 {
		sender.pathTo["b1"].isStalled.Store(time.Duration(i)*pollInterval < 2*time.Second)
		sent = append(sent, sender.sendData(receiver, dataLane, nil))
		time.Sleep(pollInterval)
	}
	receiver.waitForEnvelopes(t, sent...)
	require.NotZero(t, sender.counters.inactivityPeriods.Load())
}

func TestLongFrameIsAcknowledgedBeforeItEnds(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, "a1", "b1")
	stream, err := nodes[0].dialPeer("b1", bulkLane)
	require.NoError(t, err)
	nodes[0].pathTo["b1"].chunkInterval.Store(int64(progressInterval / 4))
	m := newMessage(kindEnvelope, newEnvelope("a1", "b1", bulkLane, bytes.Repeat([]byte{1}, 200*proxyChunkSize)))
	go func() { _ = stream.writeAll(protocol.AppendMessageFrame(nil, &m, m.size)) }()
	_, err = stream.frames.ReadFrame()
	require.NoError(t, err)
	require.False(t, nodes[1].hasReceived(m.envelope))
	nodes[0].pathTo["b1"].chunkInterval.Store(0)
	nodes[1].waitForEnvelopes(t, m.envelope)
}

func TestRelayBypassesCutUntilItHeals(t *testing.T) {
	t.Parallel()
	for _, isOneWay := range []bool{false, true} {
		t.Run(fmt.Sprint("isOneWay=", isOneWay), func(t *testing.T) {
			t.Parallel()
			nodes := startCluster(t, "a1", "b1", "c1", "d1")
			a, b, unusableRelay, relay := nodes[0], nodes[1], nodes[2], nodes[3]
			unusableRelay.pathTo["b1"].isCut.Store(true)
			retryUntilDelivered(t, a, b, controlLane)
			retryUntilDelivered(t, b, a, controlLane)

			a.pathTo["b1"].isCut.Store(true)
			b.pathTo["a1"].isCut.Store(!isOneWay)
			for lane := range laneCount {
				retryUntilDelivered(t, a, b, lane)
			}
			retryUntilDelivered(t, b, a, controlLane)
			require.NotZero(t, relay.counters.forwarded.Load())

			setCut(a, b, false)
			polltest.WaitUntil(t, testTimeout, func() bool {
				link := a.findPeer("b1").links[dataLane]
				link.mutex.Lock()
				defer link.mutex.Unlock()
				return !link.needsConnectionLocked(time.Now()) && link.relay.Relay() == nil
			})
			relay.stopTransport()
			retryUntilDelivered(t, a, b, dataLane)
		})
	}
}

func TestFailedRelayIsReplaced(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, "a1", "b1", "c1", "c2")
	setCut(nodes[0], nodes[1], true)
	retryUntilDelivered(t, nodes[0], nodes[1], dataLane)
	nodes[2].stopTransport()
	retryUntilDelivered(t, nodes[0], nodes[1], dataLane)
	require.NotZero(t, nodes[3].counters.forwarded.Load())
}

func FuzzDecodeMessage(f *testing.F) {
	seed := newMessage(kindEnvelope, newEnvelope("a1", "b1", dataLane, []byte("data")))
	f.Add(byte(kindEnvelope), protocol.Marshal(seed.envelope))
	f.Fuzz(func(t *testing.T, firstByte byte, rest []byte) {
		if kind, envelope, err := decodeMessage(append([]byte{firstByte}, rest...)); err == nil {
			forwarded := newMessage(kind, envelope)
			_, _, err := decodeMessage(protocol.Marshal(&forwarded))
			require.NoError(t, err)
		}
	})
}

// A peer may be unresponsive because it is overloaded, and each handshake adds to its load.
func TestUnresponsivePeerGetsOneHandshakeAtATime(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	nodes := newCluster(t, "a1", "a2")
	nodes[0].options.Config.Nodes[1].PeerAddress = listener.Addr().String()
	startNodes(t, nodes[0])
	nodes[0].sendData(nodes[1], dataLane, nil)
	first, err := listener.Accept()
	require.NoError(t, err)
	defer first.Close()
	require.NoError(t, listener.SetDeadline(time.Now().Add(3*inactivityTimeout)))
	_, err = listener.Accept()
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
}
