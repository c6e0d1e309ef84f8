package routing

// A host agent carries the connections of many processes as streams of one connection.
// Each stream is a Connection, so it has its own request IDs, watches, waiters and share
// of the flow control, and no request or response is rewritten. In both directions, a
// selector assigns the items that follow it to a stream.

import (
	"cmp"
	"errors"
	"sync"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/protocol"
)

// maxRetainedDeliverySize bounds the buffer that a carrier keeps after a burst of responses.
const maxRetainedDeliverySize = 64 << 10

// streamSet holds the streams of one connection, their carrier.
type streamSet struct {
	// The first three fields belong to the goroutine that reads the carrier.
	isInUse, endsWithSelector bool
	selected                  *Connection
	// delivery is scratch space of the router's thread.
	delivery []byte

	mutex    sync.Mutex
	byID     map[uint64]*Connection
	isClosed bool
}

// selectStream executes s.request, a SELECT_STREAM that is encoded as item.
func (s *Submission) selectStream(carrier *Connection, item []byte) error {
	request := &s.request
	if err := cmp.Or(protocol.ValidateRequest(request), protocol.ValidateRequestFields(request)); err != nil {
		return err
	}
	if carrier.streams.endsWithSelector { // Otherwise the previous request's rate limit covers this selector.
		carrier.addLocalCost(flowcontrol.GetLocalCost(len(item), 1))
	}
	carrier.streams.isInUse, carrier.streams.endsWithSelector, carrier.streams.selected = true, true, nil
	if request.StreamAction == meridianv1.StreamAction_STREAM_ACTION_CLOSE {
		if stream := carrier.removeStream(request.StreamId); stream != nil {
			s.AddAdmittedRequest(stream, request, item)
		}
		return nil
	}
	stream, err := carrier.openStream(request.StreamId)
	switch {
	case err != nil:
		s.appendSelector(&meridianv1.Response{StreamId: request.StreamId, Status: meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, Message: err.Error()})
	case request.StreamAction == meridianv1.StreamAction_STREAM_ACTION_ACKNOWLEDGE:
		s.appendSelector(&meridianv1.Response{StreamId: request.StreamId, StreamAcknowledged: true, StreamLocalCost: uint64(stream.localCost.Swap(0))})
	}
	carrier.streams.selected = stream
	return nil
}

func (s *Submission) appendSelector(selector *meridianv1.Response) {
	s.responses, s.responseStreamID = protocol.AppendItem(s.responses, selector), selector.StreamId
}

// openStream returns the stream id of c, which it creates if necessary.
func (c *Connection) openStream(id uint64) (*Connection, error) {
	set := &c.streams
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if stream := set.byID[id]; stream != nil {
		return stream, nil
	}
	// A new stream has a new allowance of sparse requests, which must not be free.
	c.addLocalCost(flowcontrol.Quantum)
	if set.isClosed {
		return nil, errors.New("the connection is closed")
	}
	stream := &Connection{options: c.options, router: c.router, carrier: c, streamID: id, longPauseCount: c.longPauseCount}
	selector := protocol.AppendItem(nil, &meridianv1.Response{StreamId: id})
	stream.options.Deliver = func(items []byte) {
		// One call, so that no response of the reader's goroutine separates selector from items.
		set.delivery = append(append(set.delivery[:0], selector...), items...)
		c.options.Deliver(set.delivery)
		if cap(set.delivery) > maxRetainedDeliverySize {
			set.delivery = nil
		}
	}
	if c.options.AddStream != nil {
		if err := c.options.AddStream(&stream.options); err != nil {
			return nil, err
		}
	}
	if set.byID == nil {
		set.byID = map[uint64]*Connection{}
	}
	set.byID[id] = stream
	return stream, nil
}

// removeStream returns the stream id, which the caller must disconnect, or nil.
func (c *Connection) removeStream(id uint64) *Connection {
	c.streams.mutex.Lock()
	defer c.streams.mutex.Unlock()
	stream := c.streams.byID[id]
	delete(c.streams.byID, id)
	if stream != nil && c.options.RemoveStream != nil {
		c.options.RemoveStream()
	}
	return stream
}

// removeAllStreams is removeStream for every stream, and prevents new ones.
func (c *Connection) removeAllStreams() []*Connection {
	c.streams.mutex.Lock()
	c.streams.isClosed = true
	streams := listByKey(c.streams.byID)
	c.streams.mutex.Unlock()
	for _, stream := range streams {
		c.removeStream(stream.streamID)
	}
	return streams
}
