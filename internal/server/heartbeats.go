package server

// A leader sends no heartbeat during a pass. On a machine that lacks processors, a pass of 40 ms can outlast the election
// timeout, and the successor inherits the load. So another goroutine repeats the last heartbeats meanwhile. They are
// exact duplicates, which the network could have made too. A pass that makes no progress repeats none.

import (
	"slices"
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/actor"
	"github.com/cinderholt/meridian/internal/consensus/raftadapter"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	heartbeatRepetitionInterval = 2 * actor.TickInterval
	// maxRepeatedHeartbeatAge is how long a leader whose pass does not end delays its replacement. That
	// leader answers no renewal, so the sum with the election must be well below protocol.MinSessionTTL.
	maxRepeatedHeartbeatAge = 200 * time.Millisecond
)

// heartbeatRepeater is safe for concurrent use.
type heartbeatRepeater struct {
	mutex sync.Mutex
	// heartbeats has one for each recipient.
	heartbeats []recordedHeartbeat
}

type recordedHeartbeat struct {
	envelope           *peerpb.Envelope
	recordedAt, sentAt clock.Instant
}

// recordMessage precedes the sending of each replication message. A leader sends a heartbeat for each read, so it keeps one per tick.
func (r *heartbeatRepeater) recordMessage(envelope *peerpb.Envelope, getTime func() clock.Instant) {
	if raftadapter.MessageType(envelope.GetReplication().GetRaft().GetType()) != raftadapter.MessageHeartbeat {
		return
	}
	now := getTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.ContainsFunc(r.heartbeats, func(last recordedHeartbeat) bool {
		return last.envelope.To == envelope.To && now.Sub(last.recordedAt) < actor.TickInterval
	}) {
		return
	}
	r.heartbeats = slices.DeleteFunc(r.heartbeats, func(last recordedHeartbeat) bool { return last.envelope.To == envelope.To || last.isOutdated(now) })
	r.heartbeats = append(r.heartbeats, recordedHeartbeat{copyEnvelope(envelope), now, now})
}

func (h recordedHeartbeat) isOutdated(now clock.Instant) bool {
	return now.Sub(h.recordedAt) > maxRepeatedHeartbeatAge
}

func (r *heartbeatRepeater) repeatHeartbeats(now clock.Instant, send func(*peerpb.Envelope)) {
	var due []*peerpb.Envelope
	r.mutex.Lock()
	for i := range r.heartbeats {
		if last := &r.heartbeats[i]; !last.isOutdated(now) && now.Sub(last.sentAt) >= heartbeatRepetitionInterval {
			last.sentAt, due = now, append(due, copyEnvelope(last.envelope))
		}
	}
	r.mutex.Unlock()
	for _, envelope := range due {
		send(envelope)
	}
}

// copyEnvelope shares the body. No other goroutine may have envelope.
func copyEnvelope(envelope *peerpb.Envelope) *peerpb.Envelope {
	body := envelope.Body
	envelope.Body = nil
	copied := envelope.CloneVT()
	envelope.Body, copied.Body = body, body
	return copied
}
