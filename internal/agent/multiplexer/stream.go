package multiplexer

import (
	"fmt"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// turnSize is the size of the requests after which Forward returns, so that streams take turns.
	turnSize = 4 << 10
	// At congestedOutputSize bytes that its client has not read, a stream takes no more
	// requests. At maxOutputSize it is closed.
	congestedOutputSize = 1 << 20
	maxOutputSize       = 64 << 20
)

// Stream is the state of one local connection.
type Stream struct {
	multiplexer *Multiplexer
	id          uint64
	process     *Process
	hooks       StreamHooks
	output      []byte
	backlog     outputBacklog
	// isUsed is set once the gateway has been told of the stream.
	isClosed, isUsed bool
	hasLostGateway   bool
	window           streamWindow
	maxAnsweredID    uint64
	// bindings outlive the connection, because a closed socket is no proof of an exit.
	bindings   map[namespaceSessionKey]*meridianv1.Attach
	longestTTL time.Duration
	// takenSize is that of the last result of TakeOutput, which the driver may still be writing.
	// size is the stream's part of Multiplexer.totalSize.
	takenSize, size int
}

// StreamHooks are a stream's calls to its driver. They must not call the multiplexer.
type StreamHooks struct {
	// NotifyOutput reports that TakeOutput has a new result.
	NotifyOutput func()
	// NotifyWindow reports that NextForwardTime may have become earlier.
	NotifyWindow func()
	// ReportRejectedBinding reports why a session will not be released on exit.
	ReportRejectedBinding func(cause string)
}

// OpenStream returns the stream of a new local connection. Without a gateway connection,
// it is already closed, and its output has the cause.
func (m *Multiplexer) OpenStream(process *Process, hooks StreamHooks) *Stream {
	m.lastStreamID++
	s := &Stream{multiplexer: m, id: m.lastStreamID, process: process, hooks: hooks, bindings: map[namespaceSessionKey]*meridianv1.Attach{}}
	m.streams[s.id] = s
	if !m.IsConnected() {
		s.failAsDisconnected()
	}
	return s
}

// NextForwardTime returns when Forward may next be called, or clock.Never until NotifyWindow.
func (s *Stream) NextForwardTime() clock.Instant {
	switch {
	case s.isClosed:
		return 0
	case s.getUnreadSize() >= congestedOutputSize:
		return clock.Never
	}
	return s.getAdmissionTime()
}

// Forward handles up to about turnSize bytes of a client's Request items, which it does not
// retain, and returns the rest. A closed stream discards all.
func (s *Stream) Forward(items []byte) (rest []byte) {
	m := s.multiplexer
	for size := 0; len(items) > 0 && !s.isClosed; {
		if size >= turnSize {
			return items
		}
		// The gateway has the same decoder, so no item can close the shared connection or act as a selector.
		item, err := protocol.DecodeRequest(items, &m.request)
		switch {
		case err != nil:
			s.Fail(meridianv1.Status_STATUS_INVALID_ARGUMENT, "a request cannot be decoded: "+err.Error())
		case m.request.Id == 0: // The gateway's rejection would have ID 0, which ends the shared connection.
			s.Fail(meridianv1.Status_STATUS_INVALID_ARGUMENT, "a request's id must not be 0")
		case m.request.Operation == meridianv1.Operation_OPERATION_SELECT_STREAM:
			s.Fail(meridianv1.Status_STATUS_INVALID_ARGUMENT, fmt.Sprintf("%s must be sent to a gateway", m.request.Operation))
		case m.request.Operation == meridianv1.Operation_OPERATION_BIND_SESSION:
			s.handleBinding(&m.request)
		case !s.admitRequest(len(item)):
			return items
		default:
			s.sendRequest(item)
			// No caller waits for a renewal or a PING, and both are faster than a commit.
			if path := protocol.DescribeOperation(m.request.Operation).Path; path == protocol.PathLog || path == protocol.PathRead {
				m.latency.observeRequest(m.now, s.id, m.request.Id)
			}
		}
		size, items = size+len(item), items[len(item):]
	}
	return nil
}

func (s *Stream) sendRequest(item []byte) {
	m := s.multiplexer
	if !s.isUsed {
		s.isUsed = true
		m.chargeCost(s.process, streamCost)
	}
	m.selectStream(s.id)
	m.output = append(m.output, item...)
	s.countRequest(len(item))
}

func (s *Stream) handleSelector(selector *meridianv1.Response) {
	if selector.Status != meridianv1.Status_STATUS_OK {
		s.acknowledgeBlocks(len(s.window.blockSizes), uint64(s.process.unacknowledgedSize)) // The gateway has discarded them.
		s.Fail(selector.Status, selector.Message)
	} else if selector.StreamAcknowledged {
		s.acknowledgeBlocks(1, selector.StreamLocalCost)
	}
	s.removeIfFinished()
}

// removeIfFinished keeps a closed stream until its blocks are acknowledged, so that reconnecting opens no window.
func (s *Stream) removeIfFinished() {
	if s.isClosed && len(s.window.blockSizes) == 0 {
		delete(s.multiplexer.streams, s.id)
	}
}

// IsClosed reports whether the stream has ended.
func (s *Stream) IsClosed() bool { return s.isClosed }

// HasLostGateway reports whether the end of the gateway connection has closed the stream.
func (s *Stream) HasLostGateway() bool { return s.hasLostGateway }

func (s *Stream) deliver(item []byte) {
	switch {
	case s.isClosed:
	case s.getUnreadSize()+len(item) > maxOutputSize || !s.canGrow(s.getUnreadSize()):
		s.output, s.backlog = nil, outputBacklog{}
		s.Fail(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, fmt.Sprintf("unread responses must not exceed %d bytes, or %d for all clients", maxOutputSize, maxTotalSize))
	default:
		s.process.responseSize += len(item)
		if len(s.output) >= backlogStartSize {
			s.backlog.addItem(item)
		} else if s.output = append(s.output, item...); len(s.output) == len(item) {
			s.hooks.NotifyOutput()
		}
		s.updateSize()
	}
}

// TakeOutput returns the Response items for the client, and takes spare as the next
// buffer. If isLast, the driver closes the local connection after writing them.
func (s *Stream) TakeOutput(spare []byte) (items []byte, isLast bool) {
	wasCongested := s.getUnreadSize() >= congestedOutputSize
	if items, s.output = s.backlog.moveTo(s.output), spare[:0]; wasCongested {
		s.hooks.NotifyWindow()
	}
	s.takenSize = len(items)
	s.updateSize()
	return items, s.isClosed
}

// Fail is Close, but first tells the client the cause.
func (s *Stream) Fail(status meridianv1.Status, message string) {
	if !s.isClosed {
		s.output = protocol.AppendItem(s.backlog.moveTo(s.output), &meridianv1.Response{Status: status, Message: message})
		s.updateSize()
		s.Close()
	}
}

func (s *Stream) failAsDisconnected() {
	status := meridianv1.Status_STATUS_UNAVAILABLE
	if s.multiplexer.isCertificateRejected {
		status = meridianv1.Status_STATUS_PERMISSION_DENIED
	}
	s.Fail(status, "the host agent has no gateway connection: "+s.multiplexer.disconnectCause.Error())
}

// Close ends the stream, with the effect of a closed gateway connection: its watches end
// and its waiters are skipped. It releases no lock.
func (s *Stream) Close() {
	if s.isClosed {
		return
	}
	s.isClosed = true
	if s.isUsed && s.multiplexer.IsConnected() {
		s.endBlock() // Its acknowledgement has the rest of the stream's cost.
		s.multiplexer.sendSelector(s.id, meridianv1.StreamAction_STREAM_ACTION_CLOSE)
	}
	s.removeIfFinished()
	s.hooks.NotifyOutput()
	s.hooks.NotifyWindow()
}
