package multipath

import "github.com/cinderholt/meridian/internal/protocol"

// GatewayEnd is the gateway's end of a connection. It needs no timer, because it sends a datagram
// only while the client's timer is running. It is not safe for concurrent use.
type GatewayEnd struct {
	// dueCount is the number of requests in datagrams since the last input on the stream, less that of the responses.
	// While it is positive, the client has had no segment that stops its timer.
	dueCount int
	sequence
}

// NewGatewayEnd returns the end of a connection that has carried no frame.
func NewGatewayEnd(secret Secret) GatewayEnd {
	return GatewayEnd{sequence: sequence{sealer: sealer{secret: secret, ownName: gatewayName, peerName: clientName}}}
}

// Secret returns the argument of NewGatewayEnd.
func (g *GatewayEnd) Secret() *Secret { return &g.secret }

// ReceiveFrame takes the payload of a frame from the stream, and returns its new items.
func (g *GatewayEnd) ReceiveFrame(payload []byte) (items []byte, err error) {
	g.dueCount = 0
	return g.acceptSegment(g.decodeFrame(payload))
}

// Input is the result of receiving a datagram. The zero value stands for one that is forged, repeated or late.
type Input struct {
	IsValid bool
	// IsProbe asks a gateway for EncodeProbeReply, and NeedsRepeat for EncodeRepeat.
	IsProbe, NeedsRepeat bool
	// Items are the new ones. They alias the datagram.
	Items []byte
}

// ReceiveDatagram decrypts in place. After an error the connection must be closed.
func (g *GatewayEnd) ReceiveDatagram(datagram []byte) (Input, error) {
	received, isValid := g.decodeDatagram(datagram)
	isRepeat := received.flags&flagRepeat != 0
	if !isValid || len(received.items) == 0 && !isRepeat {
		return Input{IsValid: isValid, IsProbe: isValid}, nil
	}
	items, err := g.acceptSegment(received)
	g.dueCount += countItems(items, MaxItemsSize)
	return Input{IsValid: true, NeedsRepeat: isRepeat && len(g.retained) > 0, Items: items}, err
}

// EncodeProbeReply overwrites buffer with the reply to the latest datagram, which has the same size.
func (g *GatewayEnd) EncodeProbeReply(buffer []byte) []byte {
	return g.encodeProbe(buffer, g.receivedNumber)
}

// EncodeRepeat overwrites buffer with a datagram that has the retained bytes.
func (g *GatewayEnd) EncodeRepeat(buffer []byte) []byte {
	return g.encodeDatagram(buffer, nil, g.getFlags())
}

func (g *GatewayEnd) getFlags() segmentFlags {
	if g.dueCount > 0 {
		return flagResponsesAreDue
	}
	return 0
}

// EncodeOutput takes the connection's next frames, and overwrites buffer with the result. That is either
// a datagram that replaces frames, or the bytes that must precede them on the stream.
func (g *GatewayEnd) EncodeOutput(buffer, frames []byte) (encoded []byte, isDatagram bool) {
	items, wasDue := frames[protocol.FrameHeaderSize:], g.dueCount > 0
	g.dueCount -= countItems(items, g.dueCount)
	if wasDue && g.fitsInDatagram(items) { // Output of that size has one frame.
		return g.encodeDatagram(buffer, items, g.getFlags()), true
	}
	return g.appendStreamPrefix(buffer[:0], sumPayloadSizes(frames), g.getFlags()), false
}

// countItems stops at maxCount, or at bytes that are not an item.
func countItems(items []byte, maxCount int) (count int) {
	for ; count < maxCount; count++ {
		var err error
		if _, items, err = protocol.CutItem(items); err != nil {
			break
		}
	}
	return count
}

func sumPayloadSizes(frames []byte) (sum int) {
	for len(frames) > 0 {
		size, _ := protocol.ParseFrameHeader(frames, protocol.MaxFrameSize) // The gateway has encoded it.
		sum, frames = sum+size, frames[protocol.FrameHeaderSize+size:]
	}
	return sum
}
