package gateway

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/platform/netio"
)

const (
	readBufferSize = 64 << 10
	// Reading up to maxShortRoundSize sockets takes less time than waking a thread.
	maxShortRoundSize = 2
	// The same holds for this number of datagrams.
	maxShortDatagramRoundSize = 6
)

// reader reads the requests of many connections on one goroutine. Only that
// goroutine removes a connection, so a descriptor is never reused under it.
type reader struct {
	gateway       *Gateway
	poller        *netio.Poller
	buffer        [readBufferSize]byte
	requestBuffer requestBuffer
	readable      []*connection

	mutex sync.Mutex
	// connections is keyed by descriptor. It is nil once the reader has stopped.
	connections map[int]*connection
}

func (g *Gateway) startReader() error {
	poller, err := netio.NewPoller()
	if err != nil {
		return fmt.Errorf("create a socket poller: %w", err)
	}
	r := &reader{gateway: g, poller: poller, connections: map[int]*connection{}}
	g.readers = append(g.readers, r)
	g.goroutines.Go(r.readRequests)
	g.goroutines.Go(r.abortIdleConnections)
	return nil
}

// addConnection starts or resumes reading c, or else closes it.
func (r *reader) addConnection(c *connection) {
	c.lastRequestAt.Store(int64(time.Since(r.gateway.startedAt)))
	r.mutex.Lock()
	isAdded := r.connections != nil && r.poller.Add(c.socket.detached.Descriptor()) == nil
	if isAdded {
		r.connections[c.socket.detached.Descriptor()] = c
	}
	r.mutex.Unlock()
	if !isAdded {
		c.finish(nil)
	}
}

// removeConnection stops reading c, and continues with it on another goroutine.
func (r *reader) removeConnection(c *connection, next func()) {
	r.mutex.Lock()
	delete(r.connections, c.socket.detached.Descriptor())
	_ = r.poller.Remove(c.socket.detached.Descriptor()) // It fails only after Interrupt.
	r.mutex.Unlock()
	r.submitRequests()
	r.gateway.goroutines.Go(next)
}

func (r *reader) submitRequests() { r.gateway.submitRequestBuffer(&r.requestBuffer) }

func (r *reader) readRequests() {
	defer r.closeConnections()
	for {
		descriptors, err := r.poller.Wait()
		if err != nil {
			if r.gateway.lifetime.Err() == nil {
				panic(fmt.Sprintf("poll client sockets: %v", err))
			}
			return
		}
		if len(descriptors) > maxShortRoundSize {
			wakeIdleThread()
		}
		now := time.Now()
		r.mutex.Lock()
		for _, descriptor := range descriptors {
			c := r.connections[descriptor]
			c.prefetchReadStart()
			r.readable = append(r.readable, c)
		}
		r.mutex.Unlock()
		for _, c := range r.readable {
			c.footprints.Read.Prefetch() // It overlaps the system call.
			r.readConnection(c, now)
		}
		clear(r.readable)
		r.readable = r.readable[:0]
		r.submitRequests()
	}
}

// wakeIdleThread keeps the peer sockets watched. A thread that leaves Go's network
// poller to run one goroutine wakes no successor, but starting a goroutine wakes an
// idle thread, which then enters the poller (journal/tail-latency.md).
func wakeIdleThread() { go func() {}() }

func (r *reader) readConnection(c *connection, now time.Time) {
	if err := c.socket.detached.Receive(r.buffer[:]); err != nil {
		r.removeConnection(c, func() { c.finish(nil) })
		return
	}
	if resumed, isOpen, violation := c.readFrames(&r.requestBuffer, now); !isOpen {
		r.removeConnection(c, func() { c.finish(violation) })
	} else if resumed != nil {
		c.socket.detached.ReleaseBuffer()
		r.removeConnection(c, func() { c.readRemainingFrames(resumed, r) })
	} else if r.requestBuffer.submission.Size() >= readBufferSize {
		r.submitRequests()
	}
}

// abortIdleConnections also interrupts the reader when the gateway closes.
func (r *reader) abortIdleConnections() {
	defer r.poller.Interrupt()
	timeout := r.gateway.options.IdleTimeout
	ticker := time.NewTicker(timeout / 10)
	defer ticker.Stop()
	// Inactivity is measured up to the previous tick, so that after a pause of this
	// process the reader first reads what arrived meanwhile.
	for checkedAt := time.Duration(0); ; checkedAt = time.Since(r.gateway.startedAt) {
		select {
		case <-r.gateway.lifetime.Done():
			return
		case <-ticker.C:
		}
		r.mutex.Lock()
		for _, c := range r.connections {
			if checkedAt-time.Duration(c.lastRequestAt.Load()) > timeout {
				c.abort()
			}
		}
		r.mutex.Unlock()
		ticker.Reset(timeout / 10)
	}
}

func (r *reader) closeConnections() {
	r.mutex.Lock()
	connections := slices.Collect(maps.Values(r.connections))
	r.connections = nil
	r.mutex.Unlock()
	r.poller.Close()
	for _, c := range connections {
		c.finish(nil)
	}
}
