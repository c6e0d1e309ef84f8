package gateway

import (
	"crypto/rand"
	"net/netip"
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/protocol/multipath"
)

// minReplyInterval bounds the replies to probes and repeats, which no rate limit counts. A client leaves longer between them.
const minReplyInterval = multipath.RetransmissionTimeout / 10

// datagramPath is a connection's second path, beside its socket (docs/design/datagrams.md).
type datagramPath struct {
	// isOffered and repliedAt are guarded by the connection's input lock.
	isOffered bool
	// repliedAt is the time from Gateway.startedAt to the last reply to a probe or a repeat, or 0.
	repliedAt time.Duration
	// remoteAddress is that of the socket. TCP's handshake has shown that the client receives there.
	remoteAddress netip.Addr
	// source is nil unless a reply must name its source address.
	source []byte

	// mutex guards the fields below. It follows the input lock.
	mutex sync.Mutex
	// route is that of the latest valid datagram.
	route netio.DatagramRoute
	end   multipath.GatewayEnd
}

// initializePath precedes the connection's first frame.
func (c *connection) initializePath(remote netip.AddrPort) {
	var secret multipath.Secret
	_, _ = rand.Read(secret[:]) // It never fails.
	c.path.end, c.path.remoteAddress = multipath.NewGatewayEnd(secret), remote.Addr().Unmap().WithZone("")
	if reader := c.gateway.datagrams; reader != nil && reader.hasWildcardAddress {
		c.path.source = netio.EncodeSourceAddress(c.localAddress.Addr())
	}
}

// offerDatagrams adds the secret to the answer to the connection's first PING.
func (c *connection) offerDatagrams(pong *meridianv1.Response) {
	if reader := c.gateway.datagrams; reader != nil && !c.path.isOffered {
		c.path.isOffered, pong.DatagramSecret = true, c.path.end.Secret()[:]
		reader.addConnection(c.path.end.ID(), c)
	}
}

// closeInput waits until the requests of earlier datagrams are submitted, and rejects all later ones.
func (c *connection) closeInput() {
	c.input.mutex.Lock()
	defer c.input.mutex.Unlock()
	if c.input.isClosed = true; c.path.isOffered {
		c.gateway.datagrams.removeConnection(c.path.end.ID())
	}
}

// receiveFrame returns the items of a frame from the socket that no datagram has delivered.
func (c *connection) receiveFrame(payload []byte) (items []byte, err error) {
	c.path.mutex.Lock()
	defer c.path.mutex.Unlock()
	return c.path.end.ReceiveFrame(payload)
}

// acceptsDatagram is false during a pause. The client then repeats the datagram's requests on the socket, which has flow control.
func (c *connection) acceptsDatagram(route *netio.DatagramRoute) bool {
	if c.input.pause != nil {
		select {
		case <-c.input.pause:
			c.input.pause = nil
		default:
			return false
		}
	}
	return route.Address() == c.path.remoteAddress && !c.input.isClosed && len(c.unreadItems) == 0 && c.output.isOpen()
}

// readDatagram adds the new requests of datagram to the reader's buffer.
func (c *connection) readDatagram(reader *datagramReader, datagram []byte, route *netio.DatagramRoute, now time.Time) (isAccepted bool) {
	c.gateway.lockInput(&reader.requestBuffer, &c.input)
	if !c.acceptsDatagram(route) {
		return false
	}
	input, err := c.openDatagram(reader, datagram, route, now)
	if len(input.Items) > 0 {
		var needsWriter bool
		if needsWriter, err = c.addFrame(&reader.requestBuffer, input.Items, now); needsWriter {
			runWriteTask(c)
		}
		c.input.pause = c.getReadPause(now)
		c.lastRequestAt.Store(int64(now.Sub(c.gateway.startedAt)))
	}
	if err != nil {
		c.abort()
	}
	return input.IsValid
}

func (c *connection) openDatagram(reader *datagramReader, datagram []byte, route *netio.DatagramRoute, now time.Time) (multipath.Input, error) {
	p := &c.path
	p.mutex.Lock()
	defer p.mutex.Unlock()
	lostCount := p.end.CountLostDatagrams()
	input, err := p.end.ReceiveDatagram(datagram)
	if !input.IsValid {
		return input, err
	}
	p.route = *route
	if increase := p.end.CountLostDatagrams() - lostCount; increase > 0 {
		c.gateway.counters.datagrams.lostCount.Add(uint64(increase))
	}
	if uptime := now.Sub(c.gateway.startedAt); (input.IsProbe || input.NeedsRepeat) && (p.repliedAt == 0 || uptime-p.repliedAt >= minReplyInterval) {
		p.repliedAt = uptime
		encodeReply := p.end.EncodeProbeReply
		if input.NeedsRepeat {
			encodeReply = p.end.EncodeRepeat
		}
		reader.replies.Add(len(encodeReply(reader.replies.NextBuffer())), route, p.source)
		c.gateway.counters.datagrams.sentCount.Add(1)
		c.recordDatagramFootprints()
	}
	return input, err
}

// encodeOutput adds frames to batch as a datagram, or else returns the bytes that precede
// them on the socket. Those are valid until the batch changes.
func (c *connection) encodeOutput(batch *outputBatch, frames []byte) (prefix []byte, isDatagram bool) {
	p := &c.path
	p.mutex.Lock()
	defer p.mutex.Unlock()
	encoded, isDatagram := p.end.EncodeOutput(batch.datagrams.NextBuffer(), frames)
	if !isDatagram {
		return encoded, false
	}
	batch.datagrams.Add(len(encoded), &p.route, p.source)
	batch.senders = append(batch.senders, c)
	return nil, true
}

// outputBatch has the datagrams of one write task.
type outputBatch struct {
	datagrams *netio.DatagramBatch
	// senders remain the writers of their output queues until the batch is sent.
	senders []*connection
}

var outputBatchPool = sync.Pool{New: func() any {
	return &outputBatch{datagrams: netio.NewDatagramBatch(connectionsPerTask, multipath.MaxDatagramSize)}
}}

func allocateOutputBatch() *outputBatch { return outputBatchPool.Get().(*outputBatch) }

// sendAndRelease ends the use of b.
func (b *outputBatch) sendAndRelease() {
	if len(b.senders) > 0 {
		gateway := b.senders[0].gateway
		gateway.datagrams.listener.Send(b.datagrams)
		gateway.counters.datagrams.sentCount.Add(uint64(len(b.senders)))
		for _, c := range b.senders {
			c.finishWrite(nil)
		}
		clear(b.senders)
		b.senders = b.senders[:0]
	}
	outputBatchPool.Put(b)
}
