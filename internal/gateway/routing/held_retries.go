package routing

// A client answers STATUS_RETRY with another request, which the owner of a frozen table logs only to reject it. In one move
// that would happen about seven times to each call, and its backoff would then outlast the pause. So the router holds such a
// response until the move has ended. The request had no effect, so no rule depends on when its client learns that.
// The router's own STATUS_RETRY for a fast namespace that awaits its takeover is held likewise.

import (
	"slices"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// maxRetryHold covers most pauses. It bounds the delay after a source has given its move up, which no directory shows.
	maxRetryHold = 400 * time.Millisecond
	// maxHeldRetrySize is that of about 70,000 responses. Further ones are delivered at once.
	maxHeldRetrySize = 4 << 20
)

// retryHold has the responses that wait for the end of one move, or for another owner.
type retryHold struct {
	namespace string
	owner     string
	moveID    uint64
	until     clock.Instant
	segments  []byte
}

type retryHoldTable struct {
	// active is in order of creation, and has the elements of byNamespace.
	active      []*retryHold
	byNamespace map[string]*retryHold
	size        int
}

// holdRetry reports whether it has taken response, which it may modify either way.
func (r *Router) holdRetry(connection protocol.ConnectionID, response *meridianv1.Response) bool {
	if response.Status != meridianv1.Status_STATUS_RETRY {
		return false
	}
	namespace := r.routes[response.Namespace].namespace
	response.Namespace = ""
	return namespace.GetMove() != nil && r.holdResponse(connection, namespace, response)
}

// holdResponse reports whether it has taken a copy of response. namespace may be nil.
func (r *Router) holdResponse(connection protocol.ConnectionID, namespace *meridianv1.Namespace, response *meridianv1.Response) bool {
	t := &r.retryHolds
	if namespace == nil || r.connections[connection] == nil || t.size >= maxHeldRetrySize {
		return false
	}
	hold := t.byNamespace[namespace.Name]
	if hold == nil {
		if t.byNamespace == nil {
			t.byNamespace = map[string]*retryHold{}
		}
		hold = &retryHold{namespace: namespace.Name, owner: namespace.Group, moveID: namespace.Move.GetId(), until: r.now.Add(maxRetryHold)}
		t.active, t.byNamespace[hold.namespace] = append(t.active, hold), hold
	}
	previousSize := len(hold.segments)
	hold.segments = protocol.AppendSegment(hold.segments, protocol.Segment{Connection: connection, Items: protocol.AppendItem(nil, response)})
	t.size += len(hold.segments) - previousSize
	return true
}

// releaseRetries must be called at each tick, and after each change of the routes.
func (r *Router) releaseRetries() {
	t := &r.retryHolds
	var due []*retryHold
	t.active = slices.DeleteFunc(t.active, func(hold *retryHold) bool {
		if namespace := r.routes[hold.namespace].namespace; r.now < hold.until && namespace.GetMove().GetId() == hold.moveID && namespace.GetGroup() == hold.owner {
			return false
		}
		due, t.size = append(due, hold), t.size-len(hold.segments)
		delete(t.byNamespace, hold.namespace)
		return true
	})
	for _, hold := range due {
		_ = r.deliverSegments(hold.segments) // holdResponse has encoded them.
	}
}
