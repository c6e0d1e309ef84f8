// Package multipath delivers the items of a client connection in order and exactly once, over two
// paths: the connection's TCP stream, and sealed datagrams (docs/design/datagrams.md). It does no I/O.
//
// Each direction is one sequence of bytes: the payloads of the frames that TCP alone would carry.
// Invariant: whatever either path delivers starts at or before the first byte that the receiver lacks.
// So a datagram is sent only if it can hold all unacknowledged bytes, and a write to the stream
// first repeats those that only datagrams have carried. A receiver never buffers or reorders.
package multipath

import (
	"encoding/binary"
	"fmt"

	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	// MaxDatagramSize fits the least MTU of IPv6, with room for a tunnel.
	MaxDatagramSize = 1200
	// MaxItemsSize bounds the unacknowledged bytes in datagrams, and so is their flow control window.
	MaxItemsSize = MaxDatagramSize - overheadSize
	overheadSize = headerSize + segmentHeaderSize + tagSize
	// A segment's header is segmentMarker, the flags, lostCount, offset and acknowledgedSize.
	segmentHeaderSize = 1 + 1 + 4 + 8 + 8
	// segmentMarker cannot start a protobuf message.
	segmentMarker = 0
)

type segmentFlags byte

const (
	// flagResponsesAreDue tells a client that more datagrams may follow without a further request.
	flagResponsesAreDue segmentFlags = 1 << iota
	// flagRepeat asks a gateway to send its retained bytes again.
	flagRepeat
)

// segment is the plaintext of a datagram, or the payload of a frame that precedes a write to the stream.
type segment struct {
	flags segmentFlags
	// lostCount is the sender's sealer.skippedCount.
	lostCount uint32
	// offset is the position of items in the sender's sequence. A probe's reply has the probe's number instead.
	offset uint64
	// acknowledgedSize is the length of the other sequence that the sender has received.
	acknowledgedSize uint64
	items            []byte
}

func isSegment(payload []byte) bool {
	return len(payload) >= segmentHeaderSize && payload[0] == segmentMarker
}

func parseSegment(payload []byte) segment {
	return segment{
		flags:            segmentFlags(payload[1]),
		lostCount:        binary.BigEndian.Uint32(payload[2:]),
		offset:           binary.BigEndian.Uint64(payload[6:]),
		acknowledgedSize: binary.BigEndian.Uint64(payload[14:]),
		items:            payload[segmentHeaderSize:],
	}
}

// sequence is the state that both ends have.
type sequence struct {
	sentSize, acknowledgedSize, receivedSize uint64
	// retained is the end of the sent bytes that is unacknowledged and that only datagrams have carried.
	retained []byte
	// peerLostCount is the highest lostCount that the peer has reported.
	peerLostCount uint32
	sealer
}

// isActive reports whether the peer has sent a datagram. Until then the stream has no segments.
func (s *sequence) isActive() bool { return s.receivedNumber > 0 }

func (s *sequence) fitsInDatagram(items []byte) bool {
	return s.sentSize-s.acknowledgedSize == uint64(len(s.retained)) && len(s.retained)+len(items) <= MaxItemsSize
}

// appendSegment appends a segment with items, which must end at sentSize.
func (s *sequence) appendSegment(buffer, items []byte, flags segmentFlags) []byte {
	return append(s.appendSegmentHeader(buffer, s.sentSize-uint64(len(items)), flags), items...)
}

func (s *sequence) appendSegmentHeader(buffer []byte, offset uint64, flags segmentFlags) []byte {
	buffer = binary.BigEndian.AppendUint32(append(buffer, segmentMarker, byte(flags)), s.skippedCount)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, offset), s.receivedSize)
}

// encodeDatagram overwrites buffer. It requires fitsInDatagram.
func (s *sequence) encodeDatagram(buffer, items []byte, flags segmentFlags) []byte {
	s.retained = append(s.retained, items...)
	s.sentSize += uint64(len(items))
	return s.sealDatagram(s.appendSegment(s.beginDatagram(buffer), s.retained, flags))
}

// encodeProbe overwrites buffer with a datagram that has no items. answeredNumber is 0 except in a reply.
func (s *sequence) encodeProbe(buffer []byte, answeredNumber uint64) []byte {
	return s.sealDatagram(s.appendSegmentHeader(s.beginDatagram(buffer), answeredNumber, 0))
}

// appendStreamPrefix appends what must precede frames with itemsSize bytes of payload on the stream.
func (s *sequence) appendStreamPrefix(buffer []byte, itemsSize int, flags segmentFlags) []byte {
	if s.isActive() {
		start := len(buffer)
		buffer = s.appendSegment(protocol.BeginFrame(buffer), s.retained, flags)
		protocol.FinishFrame(buffer[start:])
	}
	s.retained = s.retained[:0]
	s.sentSize += uint64(itemsSize)
	return buffer
}

// decodeDatagram decrypts in place.
func (s *sequence) decodeDatagram(datagram []byte) (decoded segment, isValid bool) {
	plaintext, isValid := s.openDatagram(datagram)
	if !isValid || !isSegment(plaintext) {
		return segment{}, false
	}
	decoded = parseSegment(plaintext)
	if int32(decoded.lostCount-s.peerLostCount) > 0 {
		s.peerLostCount = decoded.lostCount
	}
	return decoded, true
}

// decodeFrame treats an ordinary frame as a segment that acknowledges nothing.
func (s *sequence) decodeFrame(payload []byte) segment {
	if s.sentNumber > 0 && isSegment(payload) {
		return parseSegment(payload)
	}
	return segment{offset: s.receivedSize, items: payload}
}

// acceptSegment returns the items that are new. After an error the connection must be closed.
func (s *sequence) acceptSegment(received segment) (items []byte, err error) {
	if received.offset > s.receivedSize || received.acknowledgedSize > s.sentSize {
		return nil, fmt.Errorf("a segment's offset (%d) and acknowledged size (%d) must not exceed %d and %d",
			received.offset, received.acknowledgedSize, s.receivedSize, s.sentSize)
	}
	s.acknowledgedSize = max(s.acknowledgedSize, received.acknowledgedSize)
	if size := s.sentSize - s.acknowledgedSize; size < uint64(len(s.retained)) {
		s.retained = s.retained[:copy(s.retained, s.retained[len(s.retained)-int(size):])]
	}
	items = received.items[min(s.receivedSize-received.offset, uint64(len(received.items))):]
	s.receivedSize += uint64(len(items))
	return items, nil
}

// CountLostDatagrams counts, modulo 2^32, the datagrams of both directions that a later one has shown to be lost or late.
func (s *sequence) CountLostDatagrams() uint32 { return s.skippedCount + s.peerLostCount }
