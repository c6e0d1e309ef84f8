package transport

import (
	"fmt"
	"time"

	"github.com/cinderholt/meridian/internal/protocol/peerpb"
)

// maxMessageSize admits a snapshot of 1 GiB with its metadata.
const maxMessageSize = 1<<30 + 1<<20

// sequenceSize is what Envelope.sequence adds to a message.
const sequenceSize = 10

// messageKind is the first byte of a frame's payload; an encoded envelope follows.
type messageKind byte

// acceptorPing is the whole payload of the acceptor's pings. The dialler's are empty.
const acceptorPing = 0

const (
	kindEnvelope messageKind = iota + 1
	// A probe and its reply test a relay. Their envelopes have no body.
	kindProbe
	kindProbeReply
)

// message is the payload of an outgoing frame. It implements protocol.Message.
type message struct {
	kind      messageKind
	envelope  *peerpb.Envelope
	size      int
	createdAt time.Time
}

func newMessage(kind messageKind, envelope *peerpb.Envelope) message {
	return message{kind: kind, envelope: envelope, size: 1 + envelope.SizeVT(), createdAt: time.Now()}
}

func (m *message) SizeVT() int { return m.size }

func (m *message) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	buffer[len(buffer)-m.size] = byte(m.kind)
	size, err := m.envelope.MarshalToSizedBufferVT(buffer)
	return 1 + size, err
}

// decodeMessage decodes a non-empty payload. The envelope aliases it.
func decodeMessage(payload []byte) (messageKind, *peerpb.Envelope, error) {
	kind, envelope := messageKind(payload[0]), &peerpb.Envelope{}
	if kind < kindEnvelope || kind > kindProbeReply {
		return 0, nil, fmt.Errorf("message kind (%d) is unknown", kind)
	}
	if err := envelope.UnmarshalVTUnsafe(payload[1:]); err != nil {
		// Not wrapped: the decoder's io.ErrUnexpectedEOF would pass for a disconnection.
		return 0, nil, fmt.Errorf("decode envelope: %s", err.Error())
	}
	return kind, envelope, nil
}
