// Package multiplexer is the host agent's logic, as a deterministic, single-threaded state
// machine without I/O. Package agent and the simulator both drive it.
//
// Each local connection is one stream of the gateway connection, and ends with it. Requests
// and responses pass unchanged, in order, and at most once. A client therefore sees what it
// would see on a connection of its own, and its request IDs and deadlines keep their meaning.
// The multiplexer originates only PING, and CLOSE_SESSION for a process that has exited.
package multiplexer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// ownStreamID carries the requests that the multiplexer originates.
	ownStreamID = 1
	// ignoredRequestID is for selectors and PING.
	ignoredRequestID = 1
	// idTag starts an encoded response whose id is not 0.
	idTag = 1 << 3
)

var errNotConnected = errors.New("not connected")

// Multiplexer is the state of one host agent. It implements gatewaylink.Core.
type Multiplexer struct {
	now clock.Instant
	// disconnectCause is nil while there is a gateway connection.
	disconnectCause error
	// isCertificateRejected says that disconnectCause is a TLS authentication failure at every gateway.
	isCertificateRejected bool
	// redirectAddress is that of an EVENT_REDIRECT, if isRedirected.
	redirectAddress string
	isRedirected    bool
	// streams has the open streams, and those with unacknowledged blocks. It is empty without a connection.
	streams      map[uint64]*Stream
	lastStreamID uint64
	// requestStreamID and responseStreamID are those of the last selector in each direction.
	requestStreamID, responseStreamID uint64
	output                            []byte
	closer                            closer
	latency                           latencySampler
	hasReceivedAnswer                 bool
	// unansweredPingCount counts own PINGs, which share an ID and are answered in order.
	// pingCountThroughProbe counts those up to and including the PING of the last SendProbe.
	unansweredPingCount, pingCountThroughProbe int
	// totalSize is the memory of all streams' output and bindings (memory.go).
	totalSize int
	// costRefilledAt is when the token bucket that all processes share is full again (window.go).
	costRefilledAt clock.Instant
	// request and selector are scratch space for decoding and encoding.
	request, selector meridianv1.Request
}

// New returns a multiplexer that has no connection yet.
func New(now clock.Instant) *Multiplexer {
	return &Multiplexer{now: now, disconnectCause: errNotConnected, streams: map[uint64]*Stream{}, lastStreamID: ownStreamID, closer: newCloser()}
}

// Now returns the latest time that was passed to the multiplexer.
func (m *Multiplexer) Now() clock.Instant { return m.now }

// Advance moves the time forward, and sends the closes that are due.
func (m *Multiplexer) Advance(now clock.Instant) {
	if m.now = max(m.now, now); m.now >= m.closer.dueAt {
		m.sendCloses()
	}
}

// NextDeadline returns when Advance must next be called, or clock.Never.
func (m *Multiplexer) NextDeadline() clock.Instant { return m.closer.dueAt }

// IsConnected reports whether there is a gateway connection.
func (m *Multiplexer) IsConnected() bool { return m.disconnectCause == nil }

// SetConnected reports a new gateway connection, which replaces any earlier one.
func (m *Multiplexer) SetConnected(now clock.Instant) {
	m.SetDisconnected(errors.New("it is switching to another gateway"))
	m.now, m.disconnectCause = max(m.now, now), nil
	m.sendCloses()
}

// SetDisconnected ends all streams. Their clients reconnect, and repeat what is unanswered.
func (m *Multiplexer) SetDisconnected(cause error) {
	m.disconnectCause, m.isCertificateRejected = cause, false
	for _, id := range slices.Sorted(maps.Keys(m.streams)) {
		stream := m.streams[id]
		stream.acknowledgeBlocks(len(stream.window.blockSizes), 0)
		stream.hasLostGateway = !stream.isClosed
		stream.failAsDisconnected()
		stream.removeIfFinished()
	}
	m.output, m.requestStreamID, m.responseStreamID = m.output[:0], 0, 0
	m.closer.requeueUnanswered()
	m.latency, m.unansweredPingCount = latencySampler{}, 0
}

// SetCertificateRejected follows SetDisconnected if TLS authentication has failed at every gateway.
// New streams then fail with STATUS_PERMISSION_DENIED, which ends their clients' waits.
func (m *Multiplexer) SetCertificateRejected() { m.isCertificateRejected = true }

// Receive distributes the payload of a ResponseFrame, which it does not retain, to the
// streams. After an error, the driver must replace the connection.
func (m *Multiplexer) Receive(now clock.Instant, items []byte) error {
	m.now, m.hasReceivedAnswer = max(m.now, now), false
	stream := m.streams[m.responseStreamID]
	for len(items) > 0 {
		message, rest, err := protocol.CutItem(items)
		if err != nil {
			return fmt.Errorf("decode response: %w", err)
		}
		item := items[:len(items)-len(rest)]
		items = rest
		if stream != nil && len(message) > 0 && message[0] == idTag { // Most responses need no decoding.
			id, _ := binary.Uvarint(message[1:])
			if id > stream.maxAnsweredID {
				stream.maxAnsweredID, m.hasReceivedAnswer = id, true
			}
			m.latency.observeResponse(m.now, stream.id, id)
			stream.deliver(item)
			continue
		}
		if err := m.handleResponse(message, item); err != nil {
			return err
		}
		stream = m.streams[m.responseStreamID]
	}
	m.Advance(now)
	return nil
}

func (m *Multiplexer) handleResponse(message, item []byte) error {
	var response meridianv1.Response
	if err := response.UnmarshalVTUnsafe(message); err != nil {
		return fmt.Errorf("decode response: %w", err)
	}
	if response.Id == 0 && response.Status != meridianv1.Status_STATUS_OK && response.StreamId <= ownStreamID {
		return fmt.Errorf("the gateway ended the connection: %s", response.Message)
	}
	if response.Event == meridianv1.Event_EVENT_REDIRECT { // It is for the connection, not for a stream.
		m.redirectAddress, m.isRedirected = strings.Clone(response.GatewayAddress), true
		return nil
	}
	if response.StreamId != 0 {
		m.responseStreamID = response.StreamId
	}
	switch stream := m.streams[m.responseStreamID]; {
	case m.responseStreamID == ownStreamID:
		m.hasReceivedAnswer = m.hasReceivedAnswer || response.Id != 0 && response.StreamId == 0
		if response.Id == ignoredRequestID && response.StreamId == 0 {
			m.unansweredPingCount, m.pingCountThroughProbe = max(m.unansweredPingCount-1, 0), max(m.pingCountThroughProbe-1, 0)
		}
		m.closer.handleResponse(m.now, &response)
	case stream == nil: // It has been closed.
	case response.StreamId != 0:
		stream.handleSelector(&response)
	default:
		stream.deliver(item)
	}
	return nil
}

// TakeRedirect returns the gateway's advice to move, once.
func (m *Multiplexer) TakeRedirect() (address string, isRedirected bool) {
	isRedirected, m.isRedirected = m.isRedirected, false
	return m.redirectAddress, isRedirected
}

// HasOutput reports whether TakeOutput would return requests.
func (m *Multiplexer) HasOutput() bool { return len(m.output) > 0 }

// TakeOutput returns the Request items for the gateway, and takes spare as the next buffer.
func (m *Multiplexer) TakeOutput(spare []byte) (items []byte) {
	items, m.output = m.output, spare[:0]
	return items
}

// CountAwaitedResponses covers only closes. A client that awaits a response sends its own PING.
func (m *Multiplexer) CountAwaitedResponses() int { return len(m.closer.unanswered) }

// HasReceivedAnswer reports whether the last Receive had the response to a later request of some stream.
func (m *Multiplexer) HasReceivedAnswer() bool { return m.hasReceivedAnswer }

// SendPing sends a PING, whose response is ignored.
func (m *Multiplexer) SendPing() {
	m.unansweredPingCount++
	m.sendOwnRequest(&meridianv1.Request{Id: ignoredRequestID, Operation: meridianv1.Operation_OPERATION_PING})
}

// SendProbe sends a PING whose answer HasPendingProbe reports. It replaces any earlier probe.
func (m *Multiplexer) SendProbe() {
	m.SendPing()
	m.pingCountThroughProbe = m.unansweredPingCount
}

// HasPendingProbe reports whether the PING of the last SendProbe is unanswered.
func (m *Multiplexer) HasPendingProbe() bool { return m.pingCountThroughProbe > 0 }

func (m *Multiplexer) sendOwnRequest(request *meridianv1.Request) {
	m.selectStream(ownStreamID)
	m.output = protocol.AppendItem(m.output, request)
}

func (m *Multiplexer) selectStream(id uint64) {
	if m.requestStreamID != id {
		m.sendSelector(id, meridianv1.StreamAction_STREAM_ACTION_UNSPECIFIED)
	}
}

func (m *Multiplexer) sendSelector(id uint64, action meridianv1.StreamAction) {
	m.selector.Id, m.selector.Operation = ignoredRequestID, meridianv1.Operation_OPERATION_SELECT_STREAM
	m.selector.StreamId, m.selector.StreamAction = id, action
	m.output, m.requestStreamID = protocol.AppendItem(m.output, &m.selector), id
}
