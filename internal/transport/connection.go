package transport

import (
	"net"
	"sync"
	"time"
)

// signals holds the payloads of the frames that test a connection. A ping is
// acknowledged by a frame with the same payload.
type signals struct{ ownPing, peerPing []byte }

var (
	diallerSignals  = &signals{peerPing: []byte{acceptorPing}}
	acceptorSignals = &signals{ownPing: []byte{acceptorPing}}
)

// connection is an authenticated stream to a link's peer, with one goroutine that
// reads and one that writes. It sends messages only while it is link.connection,
// and otherwise only acknowledgements.
type connection struct {
	link    *link
	stream  *stream
	signals *signals
	// isAdoptable is true if the peer has dialled the connection and shares it.
	isAdoptable bool
	// unacknowledgedSince is when bytes first arrived after the last signal, or
	// zero. It belongs to the reader.
	unacknowledgedSince time.Time
	// messages is the buffer of the current write.
	messages []message

	// The link's mutex guards the other fields. hasWork wakes the writer.
	hasWork *sync.Cond
	// isIdle is true while the writer waits and no sender is writing in its stead.
	isIdle              bool
	owesAcknowledgement bool
	// isWriteDue makes the writer write although the link has nothing to send.
	isWriteDue bool
	isClosed   bool
}

func newConnection(l *link, stream *stream, signals *signals) *connection {
	return &connection{link: l, stream: stream, signals: signals, hasWork: sync.NewCond(&l.mutex)}
}

// sharesConnectionsWith reports whether p may send on the connections that the
// local node dials. A reply then carries TCP's acknowledgement of the request,
// which otherwise takes a packet of its own (journal/shared-connections.md). Only
// the node with the lower name shares, so that both choose the same connection.
// Links between regions stay separate, because each direction has its own relay
// and congestion control.
func (t *Transport) sharesConnectionsWith(p *peer) bool {
	return p.region == t.region && t.name < p.name
}

// run closes the connection when it fails, and returns the reader's error.
func (c *connection) run() error {
	if socket := c.stream.socket; c.link.peer.region == c.link.transport.region { // For checkForExitLocked at the peer.
		socket.exitPriority.Raise(socket.Conn.(*net.TCPConn))
	}
	stopHandshake := c.startSession()
	defer stopHandshake()
	c.link.transport.startGoroutine(func() {
		if err := c.writeBatches(); err != nil {
			// Messages that have arrived are still delivered, until a read fails too.
			c.link.handleConnectionFailure(c, err)
		}
	})
	err := c.readFrames()
	c.link.handleConnectionFailure(c, err)
	c.stream.close()
	return err
}
