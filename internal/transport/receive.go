package transport

import (
	"bytes"
	"fmt"
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// progressInterval is how long bytes arrive without a signal before they are
// acknowledged anyway. A ping can be far behind in a large frame or a backlog.
const progressInterval = 2 * pingInterval

const (
	invalidDestinationFormat = "node %q may use this relay only for its own envelopes to a known node in a third region"
	invalidOriginFormat      = "node %q may relay only for a known node in a third region"
)

// readFrames handles the peer's messages and signals until the connection fails.
func (c *connection) readFrames() error {
	t := c.link.transport
	if c.link.lane != peerpb.Lane_LANE_CONTROL && (c.signals == acceptorSignals || t.sharesConnectionsWith(c.link.peer)) {
		c.stream.enableReadAhead()
	}
	var congestion congestionSelector
	sendsToOtherRegion := c.signals == diallerSignals && c.link.peer.region != t.region
	if sendsToOtherRegion {
		congestion.initializeSocket(c.stream.socket.Conn)
	} else if c.link.lane == peerpb.Lane_LANE_DATA && c.link.peer.region == t.region {
		shortenRetransmissionTimeout(c.stream.socket.Conn)
	}
	c.stream.afterRead = c.recordProgress
	c.stream.frames.SetMaxSize(maxMessageSize)
	c.resetTimeouts()
	for {
		payload, err := c.stream.frames.ReadOwnedFrame()
		if err != nil {
			return err
		}
		t.counters.receivedBytes.Add(uint64(protocol.FrameHeaderSize + len(payload)))
		switch {
		case bytes.Equal(payload, c.signals.peerPing):
			c.acknowledgeInput()
		case bytes.Equal(payload, c.signals.ownPing):
			c.resetTimeouts()
			c.link.handleAcknowledgement(c)
			if sendsToOtherRegion && congestion.updateSocket(c.stream.socket.Conn) {
				c.link.peer.copier.activateChannel(c.stream.roundTrip)
			}
		default:
			kind, envelope, err := decodeMessage(payload)
			if err != nil {
				return err
			}
			t.counters.receivedMessages.Add(1)
			if err := c.dispatchMessage(kind, envelope); err != nil {
				t.rejectEnvelope(envelope, err)
			}
		}
	}
}

// dispatchMessage forwards or consumes a message. An error does not close the
// connection, because configurations differ briefly during a reload.
func (c *connection) dispatchMessage(kind messageKind, envelope *peerpb.Envelope) error {
	t, sender, lane := c.link.transport, c.link.peer, c.link.lane
	if envelope.To != t.name {
		destination := t.findPeer(envelope.To)
		if envelope.From != sender.name || !t.spansThreeRegions(sender, destination) {
			return fmt.Errorf(invalidDestinationFormat, sender.name)
		}
		t.counters.forwarded.Add(1)
		destination.links[lane].sendDirectly(newMessage(kind, envelope))
		return nil
	}
	origin := sender
	if envelope.From != origin.name {
		if origin = t.findPeer(envelope.From); !t.spansThreeRegions(origin, sender) {
			return fmt.Errorf(invalidOriginFormat, sender.name)
		}
	}
	switch kind {
	case kindEnvelope:
		if envelope.Sequence != 0 && origin.copier != nil {
			origin.copier.handleEnvelope(lane, envelope)
		} else {
			t.deliverEnvelope(origin, envelope)
		}
	case kindProbe:
		t.sendProbe(kindProbeReply, sender, origin, lane)
	case kindProbeReply:
		if origin != sender {
			origin.links[lane].handleProbeReply(sender, time.Now())
		}
	}
	return nil
}

func (t *Transport) deliverEnvelope(origin *peer, envelope *peerpb.Envelope) {
	if origin.isObsolete.Load() {
		return
	}
	// Actors retain node names, which must not retain the frame.
	envelope.From, envelope.To = origin.name, t.name
	t.deliver(envelope)
}

// recordProgress runs each time bytes arrive.
func (c *connection) recordProgress() {
	if c.unacknowledgedSince.IsZero() {
		c.unacknowledgedSince = time.Now()
		if c.isAdoptable {
			// Only input shows that the dialler uses the connection.
			c.link.adoptConnection(c)
		}
	} else if time.Since(c.unacknowledgedSince) >= progressInterval {
		c.acknowledgeInput()
	}
}

// acknowledgeInput leaves the acknowledgement to the next message if the link is
// sending on this connection. link.runTimers sends it if no message follows.
func (c *connection) acknowledgeInput() {
	c.resetTimeouts()
	l := c.link
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c.owesAcknowledgement = true
	if l.connection != c || time.Since(l.lastSentAt) >= maintenanceInterval {
		c.writeAcknowledgementLocked()
	}
}

func (c *connection) resetTimeouts() {
	c.unacknowledgedSince = time.Time{}
	_ = c.stream.socket.SetDeadline(time.Now().Add(connectionTimeout)) // It fails only on a closed socket.
}
