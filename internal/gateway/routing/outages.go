package routing

// Calls that wait for a namespace without a serving owner need not poll. Their rejection promises
// EVENT_AVAILABLE, so the router remembers which connections it has rejected, though not which requests.

import (
	"maps"
	"slices"
	"strings"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// Each tick resumes about minResumedCallsPerTick calls, which a leader serves in a tenth of a tick.
	// The rate rises if that would take more than maxResumptionTicks.
	minResumedCallsPerTick = 2048
	maxResumptionTicks     = 12
)

// outage holds the connections that await EVENT_AVAILABLE for one namespace.
type outage struct {
	namespace string
	// needsConfirmation is that of the namespace at the start. A change of it changes the rejection.
	needsConfirmation bool
	// rejectionCounts bounds the number of each connection's waiting calls.
	rejectionCounts map[protocol.ConnectionID]int
}

// resumption is an EVENT_AVAILABLE that is due.
type resumption struct {
	namespace  string
	connection protocol.ConnectionID
	callCount  int
}

type outageTable struct {
	// active is in order of creation, and has the elements of byNamespace.
	active      []*outage
	byNamespace map[string]*outage
	resumptions []resumption
	// haveRightsChanged ends every outage at the next tick, so that each waiting call is authorized again.
	haveRightsChanged bool
	// callsPerTick is the rate at which resumptions drains.
	callsPerTick int
}

// isUnavailable reports whether namespace exists, and is known to have no owner that would serve a request.
func (r *Router) isUnavailable(namespace string) bool {
	route, isKnown := r.routes[namespace]
	return isKnown && (route.group == nil || route.group.isUnreachable || route.group.lapsedPolicies&(1<<route.namespace.Policy) != 0)
}

// promiseAvailabilityEvent sets failure.AnnouncesAvailability, and records that connection awaits the event.
func (r *Router) promiseAvailabilityEvent(connection protocol.ConnectionID, failure *meridianv1.Response) {
	failure.AnnouncesAvailability = failure.Namespace != "" && r.connections[connection] != nil && r.isUnavailable(failure.Namespace)
	if !failure.AnnouncesAvailability {
		return
	}
	t := &r.outages
	current := t.byNamespace[failure.Namespace]
	if current == nil {
		current = &outage{strings.Clone(failure.Namespace), r.needsConfirmation(failure.Namespace), map[protocol.ConnectionID]int{}}
		t.active, t.byNamespace[current.namespace] = append(t.active, current), current
	}
	current.rejectionCounts[connection]++
}

// deliverLeaseRejections is deliverSegments for a reply in which the owner has rejected requests for lack of a lease, or for a frozen table.
func (r *Router) deliverLeaseRejections(segments []byte) error {
	for len(segments) > 0 {
		segment, rest, err := protocol.CutSegment(segments)
		var frame meridianv1.ResponseFrame
		if err == nil {
			err = frame.UnmarshalVT(segment.Items)
		}
		if err != nil {
			return err
		}
		frame.Responses = slices.DeleteFunc(frame.Responses, func(response *meridianv1.Response) bool { return r.holdRetry(segment.Connection, response) })
		for _, response := range frame.Responses {
			r.promiseAvailabilityEvent(segment.Connection, response)
		}
		r.deliver(segment.Connection, protocol.Marshal(&frame))
		segments = rest
	}
	return nil
}

func (t *outageTable) removeConnection(connection protocol.ConnectionID) {
	for _, current := range t.active {
		delete(current.rejectionCounts, connection)
	}
}

func (r *Router) tickOutages() {
	t := &r.outages
	previousCount := len(t.resumptions)
	t.active = slices.DeleteFunc(t.active, func(current *outage) bool {
		if !t.haveRightsChanged && r.isUnavailable(current.namespace) && r.needsConfirmation(current.namespace) == current.needsConfirmation {
			return false
		}
		for _, connection := range slices.Sorted(maps.Keys(current.rejectionCounts)) {
			t.resumptions = append(t.resumptions, resumption{current.namespace, connection, current.rejectionCounts[connection]})
		}
		delete(t.byNamespace, current.namespace)
		return true
	})
	t.haveRightsChanged = false
	if len(t.resumptions) > previousCount {
		callCount := 0
		for _, due := range t.resumptions {
			callCount += due.callCount
		}
		t.callsPerTick = max(minResumedCallsPerTick, callCount/maxResumptionTicks+1)
	}
	for budget := t.callsPerTick; budget > 0 && len(t.resumptions) > 0; t.resumptions = t.resumptions[1:] {
		due := t.resumptions[0]
		budget -= due.callCount
		event := r.addDirectoryPosition(&meridianv1.Response{Event: meridianv1.Event_EVENT_AVAILABLE, Namespace: due.namespace})
		r.deliver(due.connection, protocol.AppendItem(nil, event))
	}
}

// addDirectoryPosition saves the client the round trip in which a new table would reject its outdated attach.
func (r *Router) addDirectoryPosition(response *meridianv1.Response) *meridianv1.Response {
	position := r.GetDirectoryPosition()
	response.DirectoryLogId, response.DirectoryIndex = position.LogID, position.Index
	return response
}

// newOutageFailure is newFailure for a namespace that may be unavailable for long.
func newOutageFailure(namespace, format string, arguments ...any) *meridianv1.Response {
	failure := newFailure(meridianv1.Status_STATUS_UNAVAILABLE, format, arguments...)
	failure.Namespace = namespace
	return failure
}
