package transport

import (
	"slices"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// maxHeldSize is the size at which a link's messages are written without a Flush.
	// Joining more would save little, and the receiver can start on them.
	maxHeldSize = 32 << 10
	// Writing to maxInlineLinks costs the caller about as much as waking a thread.
	maxInlineLinks = 2
)

// Outbox holds one sender's envelopes until Flush, so that all those for one peer
// and lane share a write. They keep their order with those of Transport.Send, which
// also writes them. An Outbox is not safe for concurrent use.
type Outbox struct {
	transport *Transport
	links     []*link
}

// NewOutbox returns an empty Outbox.
func (t *Transport) NewOutbox() *Outbox { return &Outbox{transport: t} }

// Add is Transport.Send without the write.
func (o *Outbox) Add(envelope *peerpb.Envelope) {
	if l := o.transport.enqueueEnvelope(envelope, maxHeldSize); l != nil && !slices.Contains(o.links, l) {
		o.links = append(o.links, l)
	}
}

// Flush starts the writes, and never blocks. A leader's replies to many gateways
// are written on another goroutine, while it handles the next entry.
func (o *Outbox) Flush() {
	if len(o.links) > maxInlineLinks {
		o.FlushInBackground()
		return
	}
	flushQueues(o.links)
	o.links = o.links[:0]
}

// FlushInBackground is Flush without a write on the caller's goroutine.
func (o *Outbox) FlushInBackground() {
	if len(o.links) > 0 {
		go flushQueues(slices.Clone(o.links))
	}
	o.links = o.links[:0]
}

func flushQueues(links []*link) {
	for _, l := range links {
		l.flushQueue()
	}
}
