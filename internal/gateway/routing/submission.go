package routing

import (
	"fmt"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/flowcontrol"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxPaddingSize bounds a request's duplicate fields, which would be
// forwarded and logged with it.
const maxPaddingSize = 128

// kindLocal marks a run of requests that the router handles itself.
const kindLocal peerpb.BatchKind = -1

// run is a sequence of consecutive requests with one connection, namespace and
// kind. Its parts follow those of the previous run in the Submission's slices.
type run struct {
	connection         *Connection
	kind               peerpb.BatchKind
	namespaceSize      int
	itemsSize          int
	cost               int
	requestCount       int
	sessionUpdateCount int
}

// sessionUpdate reports a session's waiting ACQUIRE, or else its CLOSE_SESSION.
type sessionUpdate struct {
	sessionID uint64
	isWaiting bool
}

// Submission accumulates validated requests for Router.Submit. Any one goroutine
// may fill it, which keeps decoding off the router's thread. The zero value is empty.
type Submission struct {
	runs []run
	// data holds each run's namespace and then its items.
	data            []byte
	sessionUpdates  []sessionUpdate
	request         meridianv1.Request
	item, responses []byte
	// pong is reused for the response to each PING.
	pong meridianv1.Response
	// responseStreamID is that of the last selector in responses, or 0.
	responseStreamID uint64
}

// AddFrame splits the payload of a client's frame, or some of its items, into runs. It returns the
// response items for pings and for invalid or rejected requests, which are valid
// until the next call. After an error the connection must be closed; the
// requests before the malformed one have been added.
func (s *Submission) AddFrame(connection *Connection, frame []byte) (responses []byte, err error) {
	s.responses, s.responseStreamID = s.responses[:0], 0
	for len(frame) > 0 {
		item, err := protocol.DecodeRequest(frame, &s.request)
		if err != nil {
			return s.responses, fmt.Errorf("a request of the frame cannot be decoded: %w", err)
		}
		frame = frame[len(item):]
		switch {
		case s.request.Operation == meridianv1.Operation_OPERATION_SELECT_STREAM:
			if err := s.selectStream(connection, item); err != nil {
				return s.responses, err
			}
		case !connection.streams.isInUse:
			s.addRequest(connection, item)
		case connection.streams.selected != nil:
			connection.streams.endsWithSelector = false
			s.addRequest(connection.streams.selected, item)
		default: // The stream was rejected or closed.
			connection.addLocalCost(flowcontrol.GetLocalCost(len(item), 1))
		}
	}
	return s.responses, nil
}

// addRequest routes or answers s.request, which is encoded as item.
func (s *Submission) addRequest(connection *Connection, item []byte) {
	if getBatchKind(s.request.Operation) != peerpb.BatchKind_BATCH_KIND_WRITE && protocol.HasNestedMessage(&s.request) {
		connection.addLocalCost(flowcontrol.NestedMessageCost)
	}
	if response := connection.checkRequest(&s.request, len(item), &s.pong); response == nil {
		s.AddAdmittedRequest(connection, &s.request, s.addIdentityName(connection, item))
	} else if response != Deferred {
		connection.addLocalCost(flowcontrol.GetLocalCost(len(item), 1))
		if connection.streamID != s.responseStreamID {
			s.appendSelector(&meridianv1.Response{StreamId: connection.streamID})
		}
		response.Id = s.request.Id
		s.responses = protocol.AppendItem(s.responses, response)
	}
}

// addIdentityName returns item, or the encoding of s.request with the connection's identity if that has an Attach.
func (s *Submission) addIdentityName(connection *Connection, item []byte) []byte {
	name := connection.options.IdentityName
	if s.request.Attach == nil || name == "" || len(name) > protocol.MaxLabelLength {
		return item
	}
	s.request.Attach.Identity = name
	s.item = protocol.AppendItem(s.item[:0], &s.request)
	return s.item
}

// Append adds a copy of the requests in other.
func (s *Submission) Append(other *Submission) {
	s.runs = append(s.runs, other.runs...)
	s.data = append(s.data, other.data...)
	s.sessionUpdates = append(s.sessionUpdates, other.sessionUpdates...)
}

// Size returns the number of bytes held, which is 0 only without requests.
func (s *Submission) Size() int { return len(s.data) }

// Reset removes all requests and keeps the memory.
func (s *Submission) Reset() {
	clear(s.runs)
	s.runs, s.data, s.sessionUpdates = s.runs[:0], s.data[:0], s.sessionUpdates[:0]
}

// AddAdmittedRequest adds request, encoded as item, without checking it again.
func (s *Submission) AddAdmittedRequest(connection *Connection, request *meridianv1.Request, item []byte) {
	kind := getBatchKind(request.Operation)
	if kind == kindLocal {
		connection.addLocalCost(flowcontrol.GetLocalCost(len(item), 1))
	}
	if !s.canExtendRun(connection, kind, request.Namespace) {
		s.runs = append(s.runs, run{connection: connection, kind: kind, namespaceSize: len(request.Namespace)})
		s.data = append(s.data, request.Namespace...)
	}
	last := &s.runs[len(s.runs)-1]
	s.data = append(s.data, item...)
	last.itemsSize += len(item)
	last.requestCount++
	last.cost += flowcontrol.GetRequestCost(request, len(item))

	isWaiting := request.Operation == meridianv1.Operation_OPERATION_ACQUIRE && request.Wait
	if isWaiting || request.Operation == meridianv1.Operation_OPERATION_CLOSE_SESSION {
		update := sessionUpdate{sessionID: request.SessionId, isWaiting: isWaiting}
		if last.sessionUpdateCount == 0 || s.sessionUpdates[len(s.sessionUpdates)-1] != update {
			s.sessionUpdates = append(s.sessionUpdates, update)
			last.sessionUpdateCount++
		}
	}
}

func (s *Submission) canExtendRun(connection *Connection, kind peerpb.BatchKind, namespace string) bool {
	if len(s.runs) == 0 {
		return false
	}
	last := &s.runs[len(s.runs)-1]
	itemsStart := len(s.data) - last.itemsSize
	return last.connection == connection && last.kind == kind && last.cost < flowcontrol.Quantum &&
		string(s.data[itemsStart-last.namespaceSize:itemsStart]) == namespace
}

// forEachRequest decodes items that AddFrame or the router has produced. The
// request is valid only during the call of visit.
func forEachRequest(items []byte, visit func(request *meridianv1.Request, item []byte)) {
	var request meridianv1.Request
	for len(items) > 0 {
		item, err := protocol.DecodeRequest(items, &request)
		if err != nil {
			panic(fmt.Sprintf("a validated request cannot be decoded: %v", err))
		}
		visit(&request, item)
		items = items[len(item):]
	}
}

// validatePadding bounds the bytes of an item that carry no field's value.
func validatePadding(request *meridianv1.Request, itemSize int) error {
	if itemSize > maxPaddingSize && itemSize-request.SizeVT() > maxPaddingSize {
		return fmt.Errorf("duplicate fields (%d bytes) must not exceed %d bytes", itemSize-request.SizeVT(), maxPaddingSize)
	}
	return nil
}

var batchKinds = [...]peerpb.BatchKind{
	protocol.PathGateway: kindLocal,
	protocol.PathLog:     peerpb.BatchKind_BATCH_KIND_WRITE,
	protocol.PathRead:    peerpb.BatchKind_BATCH_KIND_READ,
	protocol.PathRenewal: peerpb.BatchKind_BATCH_KIND_RENEW,
}

func getBatchKind(operation meridianv1.Operation) peerpb.BatchKind {
	return batchKinds[protocol.DescribeOperation(operation).Path]
}
