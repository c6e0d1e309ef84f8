package wanproxy

import (
	"bytes"
	"context"
	"errors"
	"net"
	"time"
)

// forwardDatagrams starts to forward the UDP datagrams of route. They go one way: the
// server answers through a route of its own site.
func (n *Network) forwardDatagrams(route Route) error {
	target, err := net.ResolveUDPAddr("udp", route.TargetAddress)
	if err != nil {
		return err
	}
	listener, err := net.ListenPacket("udp", route.ListenAddress)
	if err != nil {
		return err
	}
	socket, queue := listener.(*net.UDPConn), newStream(n.Link(route.From, route.To))
	_ = socket.SetReadBuffer(maxBufferedBytes) // A smaller buffer only adds loss in a burst.
	n.goroutines.Go(func() { queue.readDatagrams(n.ctx, socket) })
	n.goroutines.Go(func() {
		defer socket.Close()
		queue.writeDatagrams(n.ctx, socket, target)
	})
	return nil
}

// readDatagrams queues the datagrams that fit in a packet and are not lost, until socket is closed.
func (s *stream) readDatagrams(ctx context.Context, socket *net.UDPConn) {
	buffer := make([]byte, packetSize+1)
	for {
		size, err := socket.Read(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil && size <= packetSize && !s.link.sampleLoss() {
			s.enqueueChunk(ctx, bytes.Clone(buffer[:size]), 0)
		}
	}
}

// writeDatagrams drains the queue until ctx ends. A cut drops the datagrams in transit.
func (s *stream) writeDatagrams(ctx context.Context, socket *net.UDPConn, target *net.UDPAddr) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for s.waitUntilDue(ctx, timer) && ctx.Err() == nil {
		datagrams, cost := s.dequeueDueChunks()
		if !s.link.isCut() {
			for _, data := range datagrams {
				_, _ = socket.WriteToUDP(data, target) // A failure is one more lost packet.
			}
		}
		s.capacity.Release(cost)
	}
}
