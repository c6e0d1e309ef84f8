package transport

import (
	"fmt"
	"testing"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// startDirectPair connects two nodes over TLS without a proxy.
func startDirectPair(b *testing.B, deliver func(receiver *testNode, envelope *peerpb.Envelope)) *testNode {
	nodes := newCluster(b, "a1", "a2")
	for _, node := range nodes {
		node.options.Deliver = func(envelope *peerpb.Envelope) { deliver(node, envelope) }
	}
	startNodes(b, nodes...)
	for i, node := range nodes {
		node.options.Config.Nodes[1-i].PeerAddress = *nodes[1-i].listenAddress.Load()
		node.SetConfig(node.options.Config)
	}
	return nodes[0]
}

func BenchmarkThroughput(b *testing.B) {
	for _, size := range []int{128, 4 << 10, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprint("size=", size), func(b *testing.B) {
			inFlight := make(chan struct{}, min(1024, (8<<20)/size))
			sender := startDirectPair(b, func(*testNode, *peerpb.Envelope) { <-inFlight })
			envelope := newEnvelope("a1", "a2", dataLane, make([]byte, size))
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for b.Loop() {
				inFlight <- struct{}{}
				sender.Send(envelope)
			}
		})
	}
}

func BenchmarkRoundTrip(b *testing.B) {
	for _, size := range []int{128, 64 << 10} {
		b.Run(fmt.Sprint("size=", size), func(b *testing.B) {
			request, reply := newEnvelope("a1", "a2", dataLane, make([]byte, size)), newEnvelope("a2", "a1", dataLane, nil)
			replies := make(chan struct{}, 1)
			sender := startDirectPair(b, func(receiver *testNode, envelope *peerpb.Envelope) {
				if envelope.To == request.To {
					receiver.Send(reply)
				} else {
					replies <- struct{}{}
				}
			})
			for b.Loop() {
				sender.Send(request)
				<-replies
			}
		})
	}
}
