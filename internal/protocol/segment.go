package protocol

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
)

// ErrMalformed reports bytes that are not a valid sequence of items or segments.
var ErrMalformed = errors.New("malformed message")

// itemTag is the protobuf tag of RequestFrame.requests and ResponseFrame.responses.
const itemTag = 1<<3 | byte(protowire.BytesType)

// Message is a protobuf message with a generated encoder.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// AppendItem appends message as one element of repeated field 1. Any
// concatenation of Request items is a RequestFrame, and likewise for responses,
// so gateways split and join frames without encoding them again.
func AppendItem(buffer []byte, message Message) []byte {
	size := message.SizeVT()
	buffer = binary.AppendUvarint(append(buffer, itemTag), uint64(size))
	buffer = slices.Grow(buffer, size)[:len(buffer)+size]
	if _, err := message.MarshalToSizedBufferVT(buffer); err != nil {
		panic(err) // Generated proto3 encoders have no failure path.
	}
	return buffer
}

// Marshal returns the encoding of message.
func Marshal(message Message) []byte { return MarshalInto([]byte{}, message) }

// MarshalInto is Marshal, but overwrites buffer if that has the capacity.
func MarshalInto(buffer []byte, message Message) []byte {
	size := message.SizeVT()
	buffer = slices.Grow(buffer[:0], size)[:size]
	if _, err := message.MarshalToSizedBufferVT(buffer); err != nil {
		panic(err) // Generated proto3 encoders have no failure path.
	}
	return buffer
}

// CutItem returns the encoded message of the first item, and the other items.
func CutItem(items []byte) (message, rest []byte, err error) {
	if len(items) == 0 || items[0] != itemTag {
		return nil, nil, ErrMalformed
	}
	message, size := protowire.ConsumeBytes(items[1:])
	if size < 0 {
		return nil, nil, ErrMalformed
	}
	return message, items[1+size:], nil
}

// CutItems returns as many whole items as fit in maxSize bytes, but at least one, and the others.
func CutItems(items []byte, maxSize int) (first, rest []byte, err error) {
	if len(items) <= maxSize {
		return items, nil, nil
	}
	for size := 0; ; size = len(items) - len(rest) {
		if _, rest, err = CutItem(items[size:]); err != nil {
			return nil, nil, err
		}
		if end := len(items) - len(rest); end > maxSize {
			size = cmp.Or(size, end)
			return items[:size], items[size:], nil
		}
	}
}

// AppendItemFrames appends well-formed items as the fewest frames of at most maxSize bytes. A larger item has a frame of its own.
func AppendItemFrames(frames, items []byte, maxSize int) []byte {
	for len(items) > 0 {
		var payload []byte
		payload, items, _ = CutItems(items, maxSize)
		frames = AppendFrame(frames, payload)
	}
	return frames
}

// DecodeRequest returns the first of items, and overwrites request with its
// content. The strings and bytes of request alias items.
func DecodeRequest(items []byte, request *meridianv1.Request) (item []byte, err error) {
	message, rest, err := CutItem(items)
	if err != nil {
		return nil, err
	}
	*request = meridianv1.Request{
		AdditionalNames: request.AdditionalNames[:0],
		SessionIds:      request.SessionIds[:0],
		Incarnations:    request.Incarnations[:0],
	}
	return items[:len(items)-len(rest)], MergeRequest(request, message)
}

// ConnectionID identifies a client connection. A gateway counts from a random
// value, so IDs differ across gateways and restarts. 0 is the gateway itself.
type ConnectionID uint64

// IdentityID is a hash of the identity in a client's certificate.
type IdentityID uint64

// HashIdentity returns the first 8 bytes of the SHA-256 of name.
func HashIdentity(name string) IdentityID {
	digest := sha256.Sum256([]byte(name))
	return IdentityID(binary.BigEndian.Uint64(digest[:]))
}

// Segment is a run of items from or for one client connection.
type Segment struct {
	Connection ConnectionID
	Identity   IdentityID
	Items      []byte
}

// SegmentHeaderSize is the size of a segment's connection, identity and length.
const SegmentHeaderSize = 8 + 8 + 4

// AppendSegment appends the encoding of segment.
func AppendSegment(buffer []byte, segment Segment) []byte {
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(segment.Connection))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(segment.Identity))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(segment.Items)))
	return append(buffer, segment.Items...)
}

// ExtendSegment makes the segment at the start of buffer cover all of buffer,
// after items were appended to it.
func ExtendSegment(buffer []byte) {
	binary.LittleEndian.PutUint32(buffer[16:], uint32(len(buffer)-SegmentHeaderSize))
}

// CutSegment returns the first segment, which aliases segments, and the others.
func CutSegment(segments []byte) (segment Segment, rest []byte, err error) {
	if len(segments) < SegmentHeaderSize {
		return Segment{}, nil, ErrMalformed
	}
	end := SegmentHeaderSize + int(binary.LittleEndian.Uint32(segments[16:]))
	if end > len(segments) {
		return Segment{}, nil, ErrMalformed
	}
	return Segment{
		Connection: ConnectionID(binary.LittleEndian.Uint64(segments)),
		Identity:   IdentityID(binary.LittleEndian.Uint64(segments[8:])),
		Items:      segments[SegmentHeaderSize:end:end],
	}, segments[end:], nil
}
