package redundancy

import (
	"time"

	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

const (
	// An inactive channel gets no acknowledgements. It retains envelopes for as long as it
	// can take to notice a stall. After activeRetention their senders have retried.
	inactiveRetention = 800 * time.Millisecond
	activeRetention   = 3 * time.Second
	// maxBufferSize bounds one lane's retained envelopes, each with entryOverhead bytes more
	// than its encoding. A larger envelope has no copies.
	maxBufferSize = 8 << 20
	entryOverhead = 256
	// retransmissionMargin is how long after a round trip all copies count as lost. It is
	// long because hedging and TCP repair most such losses.
	retransmissionMargin = 500 * time.Millisecond
)

// sendBuffer holds the envelopes of one lane that the peer may lack.
type sendBuffer struct {
	// entries[i] has the sequence firstSequence+i.
	entries       []entry
	firstSequence uint64
	size          int
	// cursors has each route's next fragment. A route copies in order and skips nothing, so
	// only loss makes a copy overtake an earlier envelope.
	cursors [routeCount]cursor
}

type entry struct {
	envelope *peerpb.Envelope
	size     int
	// encoding is nil until the first copy.
	encoding []byte
	// copiedAt is when a route last took the final fragment, or zero.
	addedAt, copiedAt time.Time
}

// A cursor below firstSequence stands for the start of the buffer.
type cursor struct {
	sequence uint64
	index    int
}

func (b *sendBuffer) addEnvelope(envelope *peerpb.Envelope, now time.Time) {
	envelope.Sequence = b.firstSequence + uint64(len(b.entries))
	size := envelope.SizeVT() + entryOverhead
	b.entries, b.size = append(b.entries, entry{envelope: envelope, size: size, addedAt: now}), b.size+size
	for b.size > maxBufferSize {
		b.dropFirst()
	}
}

func (b *sendBuffer) dropFirst() {
	b.size -= b.entries[0].size
	b.entries[0] = entry{}
	b.entries = b.entries[1:]
	b.firstSequence++
}

func (b *sendBuffer) hasOlder(cutoff time.Time) bool {
	return len(b.entries) > 0 && b.entries[0].addedAt.Before(cutoff)
}

func (b *sendBuffer) dropOlder(cutoff time.Time) {
	for b.hasOlder(cutoff) {
		b.dropFirst()
	}
}

// handleAcknowledgement ignores a sequence that is outdated, or from another channel.
func (b *sendBuffer) handleAcknowledgement(sequence uint64) {
	for b.firstSequence < sequence && sequence <= b.firstSequence+uint64(len(b.entries)) {
		b.dropFirst()
	}
}

// rewindIfLost makes both routes start again if the first envelope was copied before cutoff.
func (b *sendBuffer) rewindIfLost(cutoff time.Time) {
	if len(b.entries) > 0 && !b.entries[0].copiedAt.IsZero() && b.entries[0].copiedAt.Before(cutoff) {
		b.entries[0].copiedAt, b.cursors = time.Time{}, [routeCount]cursor{}
	}
}

// takeFragment returns the next fragment for a route, or nil.
func (b *sendBuffer) takeFragment(kind routeKind, now time.Time) *peerpb.Fragment {
	position := &b.cursors[kind]
	if position.sequence < b.firstSequence {
		*position = cursor{sequence: b.firstSequence}
	}
	predecessorCount := int(position.sequence - b.firstSequence)
	if predecessorCount == len(b.entries) {
		return nil
	}
	next := &b.entries[predecessorCount]
	if next.encoding == nil {
		next.encoding = protocol.Marshal(next.envelope)
	}
	rest := next.encoding[position.index*fragmentSize:]
	fragment := &peerpb.Fragment{
		Lane: uint32(next.envelope.Lane), Sequence: position.sequence, Size: uint32(len(next.encoding)),
		Index: uint32(position.index), Data: rest[:min(len(rest), fragmentSize)], PredecessorCount: uint32(predecessorCount),
	}
	if position.index++; len(rest) <= fragmentSize {
		*position, next.copiedAt = cursor{sequence: position.sequence + 1}, now
	}
	return fragment
}
