package routing

import (
	"github.com/cinderholt/meridian/internal/platform/cpucache"
	"github.com/cinderholt/meridian/internal/protocol"
)

// deliveryWindow is the number of connections whose cache misses overlap.
const deliveryWindow = 16

// deliverSegments passes each segment's items to its connection, up to the first malformed segment.
func (r *Router) deliverSegments(segments []byte) (err error) {
	for len(segments) > 0 && err == nil {
		window := make([]protocol.Segment, 0, deliveryWindow)
		for len(segments) > 0 && len(window) < deliveryWindow {
			var segment protocol.Segment
			if segment, segments, err = protocol.CutSegment(segments); err != nil {
				break
			}
			window = append(window, segment)
		}
		r.prefetchRecipients(window)
		for _, segment := range window {
			r.deliver(segment.Connection, segment.Items)
		}
	}
	return err
}

func (r *Router) prefetchRecipients(window []protocol.Segment) {
	recipients := make([]*Connection, 0, deliveryWindow)
	for i := range window {
		if connection := r.connections[window[i].Connection]; connection != nil {
			cpucache.Prefetch(&connection.options)
			cpucache.Prefetch(&connection.DeliveryFootprint)
			recipients = append(recipients, connection)
		}
	}
	for _, connection := range recipients {
		connection.DeliveryFootprint.Prefetch()
	}
}

// deliver passes response items to a connection, if it is still open.
func (r *Router) deliver(id protocol.ConnectionID, items []byte) {
	if id == 0 {
		r.watches.handleResponses(items)
	} else if connection := r.connections[id]; connection != nil && len(items) > 0 {
		connection.options.Deliver(items)
	}
}
