package transport

import (
	"context"
	"net"
	"sync/atomic"
	"time"
)

// networkPath holds the faults of one direction between two nodes.
type networkPath struct {
	// isCut discards bytes. A connection that lost bytes never recovers, which is
	// the limit of TCP's retransmission backoff.
	isCut atomic.Bool
	// isStalled holds bytes back, as a latency spike or a retransmission does.
	isStalled atomic.Bool
	// delay and chunkInterval are durations. The latter limits the bandwidth.
	delay, chunkInterval atomic.Int64
}

const proxyChunkSize = 32 << 10

// runProxy forwards the connections of listener to the address that getTarget returns.
func runProxy(ctx context.Context, listener net.Listener, getTarget func() *string, forward, backward *networkPath) {
	context.AfterFunc(ctx, func() { listener.Close() })
	for {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		var server net.Conn
		if target := getTarget(); target != nil {
			server, _ = net.Dial("tcp", *target)
		}
		if server == nil {
			client.Close()
			continue
		}
		go forward.copyBytes(ctx, server, client)
		go backward.copyBytes(ctx, client, server)
	}
}

func (p *networkPath) copyBytes(ctx context.Context, destination, source net.Conn) {
	context.AfterFunc(ctx, func() { source.Close() })
	type chunk struct {
		data  []byte
		dueAt time.Time
	}
	chunks := make(chan chunk, 256)
	go func() {
		defer close(chunks)
		for {
			data := make([]byte, proxyChunkSize)
			count, err := source.Read(data)
			if err != nil {
				return
			}
			chunks <- chunk{data[:count], time.Now().Add(time.Duration(p.delay.Load()))}
		}
	}()
	hasLostBytes := false
	for next := range chunks {
		time.Sleep(max(time.Until(next.dueAt), time.Duration(p.chunkInterval.Load())))
		for p.isStalled.Load() && ctx.Err() == nil {
			time.Sleep(pollInterval)
		}
		if hasLostBytes = hasLostBytes || p.isCut.Load(); !hasLostBytes {
			_, _ = destination.Write(next.data) // The opposite direction detects a closed destination.
		}
	}
	if !hasLostBytes && !p.isCut.Load() {
		destination.Close()
	}
}
