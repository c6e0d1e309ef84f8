package gateway

import (
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/eventloop"
	"github.com/cinderholt/meridian/internal/knob"
)

const readBufferSize = 64 << 10

// shard reads and writes many connections on one event loop, so a connection's state
// is still in that core's cache when its response arrives.
type shard struct {
	gateway *Gateway
	loop    *eventloop.Loop
	writer  *writer

	// These fields belong to the loop.
	buffer [readBufferSize]byte
	intake intake

	mutex sync.Mutex
	// connections holds those that the loop is reading.
	connections map[*connection]struct{}
}

func (g *Gateway) startShard(partition eventloop.Partition) (err error) {
	s := &shard{gateway: g, connections: map[*connection]struct{}{}}
	s.loop, err = eventloop.Start(eventloop.Options{SpinLimit: knob.Micro("SSPIN", 0), Partition: partition, AfterInput: s.submitRequests})
	if err != nil {
		return err
	}
	s.writer = newWriter(s.loop)
	g.shards = append(g.shards, s)
	g.goroutines.Go(s.abortSilentConnections)
	return nil
}

// addConnection starts or resumes reading c, or else closes it.
func (s *shard) addConnection(c *connection) {
	c.lastFrameAt.Store(int64(time.Since(s.gateway.startedAt)))
	s.mutex.Lock()
	isAdded := s.gateway.lifetime.Err() == nil && s.loop.Add(c.socket.detached.Descriptor(), c) == nil
	if isAdded {
		s.connections[c] = struct{}{}
		s.gateway.goroutines.Add(1)
	}
	s.mutex.Unlock()
	if !isAdded {
		c.finish(nil)
	}
}

// removeConnection stops reading c, and continues with it on another goroutine.
func (s *shard) removeConnection(c *connection, next func()) {
	s.mutex.Lock()
	delete(s.connections, c)
	s.loop.Remove(c.socket.detached.Descriptor())
	s.mutex.Unlock()
	s.submitRequests()
	go func() {
		defer s.gateway.goroutines.Done()
		next()
	}()
}

// HandleInput implements eventloop.Handler.
func (c *connection) HandleInput() { c.shard.readConnection(c) }

func (s *shard) readConnection(c *connection) {
	if err := c.socket.detached.Receive(s.buffer[:]); err != nil {
		s.removeConnection(c, func() { c.finish(nil) })
	} else if isOpen, violation := c.readFrames(&s.intake, s.loop.GetRoundTime()); !isOpen {
		s.removeConnection(c, func() { c.finish(violation) })
	} else if drained := c.output.getCongestion(); drained != nil {
		s.removeConnection(c, func() {
			select {
			case <-drained:
			case <-s.gateway.lifetime.Done():
			}
			s.addConnection(c)
		})
	} else if s.intake.submission.Size() >= readBufferSize {
		s.submitRequests()
	}
}

func (s *shard) submitRequests() { s.gateway.submitIntake(&s.intake) }

// abortSilentConnections aborts all connections when the gateway closes.
func (s *shard) abortSilentConnections() {
	defer s.abortConnections(func(*connection) bool { return true })
	timeout := s.gateway.options.IdleTimeout
	ticker := time.NewTicker(timeout / 10)
	defer ticker.Stop()
	// Silence is measured up to the previous tick, so that after a pause of this
	// process the loop first reads what arrived meanwhile.
	for checkedAt := time.Duration(0); ; checkedAt = time.Since(s.gateway.startedAt) {
		select {
		case <-s.gateway.lifetime.Done():
			return
		case <-ticker.C:
		}
		s.abortConnections(func(c *connection) bool { return checkedAt-time.Duration(c.lastFrameAt.Load()) > timeout })
		ticker.Reset(timeout / 10)
	}
}

func (s *shard) abortConnections(isSelected func(*connection) bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		if isSelected(c) {
			c.abort()
		}
	}
}
