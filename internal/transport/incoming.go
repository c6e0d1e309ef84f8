package transport

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cinderholt/meridian/internal/descriptors"
	"github.com/cinderholt/meridian/internal/nonblocking"
	"github.com/cinderholt/meridian/internal/peerpb"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// maxPendingHandshakes bounds the connections that are not yet authenticated.
	maxPendingHandshakes = 4096
	acceptRetryDelay     = 50 * time.Millisecond
	// progressInterval is how long bytes arrive without a ping before they are
	// acknowledged anyway. A ping can be far behind in a large frame or a backlog.
	progressInterval = 2 * pingInterval
)

func (t *Transport) acceptConnections() {
	handshakeSemaphore := make(chan struct{}, maxPendingHandshakes)
	var quota descriptors.HandshakeQuota
	for {
		socket, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.logRateLimited("cannot accept a peer connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		handshakeSemaphore <- struct{}{}
		quota.AddConnection(socket)
		endHandshake := func() {
			quota.RemoveConnection(socket)
			<-handshakeSemaphore
		}
		if !t.startGoroutine(func() { t.serveConnection(socket, endHandshake) }) {
			socket.Close()
			return
		}
	}
}

func (t *Transport) serveConnection(socket net.Conn, endHandshake func()) {
	stream := newStream(t.ctx, socket)
	defer stream.close()
	sender, lane, err := t.answerHello(stream)
	endHandshake()
	if err != nil {
		if !isDisconnection(err) {
			t.counters.rejectedIncoming.Add(1)
			t.logRateLimited("rejected a peer connection", "address", socket.RemoteAddr().String(), "error", err)
		}
		return
	}
	stream.setContext(sender.ctx)
	for _, link := range sender.links {
		link.handleIncomingConnection(time.Now())
	}
	connection := &incomingConnection{transport: t, stream: stream, sender: sender, lane: lane}
	if err := connection.serve(); !isDisconnection(err) {
		t.logRateLimited("closed a peer connection", "peer", sender.name, "error", err)
	}
}

// isDisconnection distinguishes routine network errors from protocol errors.
func isDisconnection(err error) bool {
	routine := []error{io.EOF, io.ErrUnexpectedEOF, net.ErrClosed, os.ErrDeadlineExceeded, syscall.ECONNRESET, syscall.EPIPE}
	return slices.ContainsFunc(routine, func(target error) bool { return errors.Is(err, target) })
}

// incomingConnection reads the messages of an authenticated peer.
type incomingConnection struct {
	transport *Transport
	stream    *stream
	sender    *peer
	lane      peerpb.Lane
	// unacknowledgedSince is when bytes first arrived after the last
	// acknowledgement, or zero.
	unacknowledgedSince time.Time
	// timeout interrupts a connection that has needed no acknowledgement for connectionTimeout.
	timeout *time.Timer
	// failure receives the error that ends reading on the event loop.
	failure chan error
}

// serve returns when the connection ends.
func (c *incomingConnection) serve() error {
	c.stream.afterRead = c.acknowledgeProgress
	c.stream.frames.SetMaxSize(maxMessageSize)
	c.timeout = time.AfterFunc(connectionTimeout, c.stream.interrupt)
	defer c.timeout.Stop()
	if c.lane == peerpb.Lane_LANE_BULK {
		// Allocating a snapshot's frame would stall the event loop.
		c.stream.enableReadAhead()
		return c.readMessages()
	}
	if err := c.stream.socket.detach(); err != nil {
		return err
	}
	// No poller reports the frames that were read along with the hello.
	if err := c.readMessages(); !errors.Is(err, nonblocking.ErrWouldBlock) {
		return err
	}
	c.failure = make(chan error, 1)
	if err := c.transport.eventLoop.Add(c.stream.socket.detached.Descriptor(), c); err != nil {
		return err
	}
	return <-c.failure
}

// HandleInput implements eventloop.Handler.
func (c *incomingConnection) HandleInput() {
	socket := &c.stream.socket.detached
	err := socket.Receive(c.transport.readBuffer[:])
	if err == nil {
		err = c.readMessages()
	}
	if !errors.Is(err, nonblocking.ErrWouldBlock) {
		c.transport.eventLoop.Remove(socket.Descriptor())
		c.failure <- err
	}
}

func (c *incomingConnection) readMessages() error {
	for {
		payload, err := c.stream.frames.ReadOwnedFrame()
		if err != nil {
			return err
		}
		c.transport.counters.receivedBytes.Add(uint64(protocol.FrameHeaderSize + len(payload)))
		if len(payload) == 0 {
			c.sendAcknowledgement()
			continue
		}
		kind, envelope, err := decodeMessage(payload)
		if err != nil {
			return err
		}
		c.transport.counters.receivedMessages.Add(1)
		if err := c.dispatchMessage(kind, envelope); err != nil {
			c.transport.rejectEnvelope(envelope, err)
		}
	}
}

// dispatchMessage forwards or consumes a message. An error does not close the
// connection, because configurations differ briefly during a reload.
func (c *incomingConnection) dispatchMessage(kind messageKind, envelope *peerpb.Envelope) error {
	t := c.transport
	if envelope.To != t.name {
		destination := t.findPeer(envelope.To)
		if envelope.From != c.sender.name || !t.spansThreeRegions(c.sender, destination) {
			return fmt.Errorf("node %q may use this relay only for its own envelopes to a known node in a third region", c.sender.name)
		}
		t.counters.forwarded.Add(1)
		destination.links[c.lane].sendDirectly(newMessage(kind, envelope))
		return nil
	}
	origin := c.sender
	if envelope.From != origin.name {
		if origin = t.findPeer(envelope.From); !t.spansThreeRegions(origin, c.sender) {
			return fmt.Errorf("node %q may relay only for a known node in a third region", c.sender.name)
		}
	}
	switch kind {
	case kindEnvelope:
		// Actors retain node names, which must not retain the frame.
		envelope.From, envelope.To = origin.name, t.name
		t.deliver(envelope)
	case kindProbe:
		t.sendProbe(kindProbeReply, c.sender, origin, c.lane)
	case kindProbeReply:
		if origin != c.sender {
			origin.links[c.lane].handleProbeReply(c.sender, time.Now())
		}
	}
	return nil
}

func (c *incomingConnection) acknowledgeProgress() {
	if c.unacknowledgedSince.IsZero() {
		c.unacknowledgedSince = time.Now()
	} else if time.Since(c.unacknowledgedSince) >= progressInterval {
		c.sendAcknowledgement()
	}
}

// sendAcknowledgement ignores errors: messages that have arrived are still
// delivered, and a later read reports the failure.
func (c *incomingConnection) sendAcknowledgement() {
	c.unacknowledgedSince = time.Time{}
	c.timeout.Reset(connectionTimeout)
	_ = c.stream.writeAll(protocol.AppendFrame(nil, nil))
}
