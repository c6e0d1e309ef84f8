package gatewaylink

import (
	"context"
	"net"
	"sync"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/platform/clock"
	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/protocol"
	"github.com/cinderholt/meridian/internal/protocol/multipath"
)

const (
	// maxRetainedBufferSize bounds each write buffer that is kept after a burst.
	maxRetainedBufferSize = 256 << 10
	// A gateway answers no request of an incomplete frame, so a frame that takes longer than
	// pingDelay to send would look like a frozen gateway. This size takes 13 ms at 10 Mbit/s.
	maxRequestFrameSize = 16 << 10
	// After delayedAcknowledgementTimeout without a write, Linux may have gone back
	// to acknowledging each response in a packet of its own.
	delayedAcknowledgementTimeout = 40 * time.Millisecond
	// With deepPipelineLength requests unanswered, writes are at least deepPipelineInterval apart.
	// A write costs both ends as much as ten requests in it (journal/growth-under-load.md).
	deepPipelineLength   = 256
	deepPipelineInterval = 500 * time.Microsecond
	// overlapDuration is how long a replaced connection stays open. Its waiters must have
	// queued on the new one before its gateway reports them as disconnected.
	overlapDuration = time.Second
)

// connection is one connection to a gateway, with a reader and a writer goroutine.
type connection struct {
	region  string
	address gatewayAddress
	// identityHash is 0 if the gateway reports none.
	identityHash uint64
	// isDegraded, directoryPosition and standbySpread are what the gateway last said of itself before the connection's use.
	isDegraded        bool
	directoryPosition protocol.DirectoryPosition
	standbySpread     time.Duration
	// socket is what is closed: closing a TLS stream can block.
	socket net.Conn
	// direct is the layer beneath TLS, or nil if socket is not a plain TCP or Unix socket.
	direct *netio.Conn
	stream net.Conn
	frames *protocol.FrameReader
	// handlePartialFrame and footprints are set just before the reader starts.
	handlePartialFrame func()
	footprints         netio.Footprints

	// Link.mutex guards the fields below.
	hasReader, hasWriter, hasFailed bool
	// pingWritten is the latest result of startPing, or nil.
	pingWritten <-chan struct{}
	// activation is nil unless it awaits the answer to a standby's activation.
	activation  chan<- *meridianv1.Response
	liveness    liveness
	outputReady sync.Cond
	sequence    multipath.ClientEnd
	// datagrams is nil until the first probe, and while the connection is not in use.
	datagrams *datagramPath
	// While isWriting, the writer goroutine owns stream's output and the fields after it.
	isWriting               bool
	itemBuffer, frameBuffer []byte
	// firstItem precedes the core's first output.
	firstItem []byte
	writtenAt clock.Instant
}

// adoptConnection makes next the client's connection. The caller holds the mutex.
func (l *Link) adoptConnection(next *connection) {
	if previous := l.detachConnection(); previous != nil {
		ctx, cancel := context.WithTimeout(l.lifetime, overlapDuration)
		context.AfterFunc(ctx, func() {
			cancel()
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.retireConnection(previous)
		})
	}
	l.connection, l.lastConnected = next, next.address.resolved
	l.hooks.PrepareConnection(next.address.isLocal(), next.directoryPosition)
	l.core.SetConnected(clock.Now())
	next.outputReady.L, next.liveness, next.hasWriter = l.mutex, liveness{lastSentAt: l.core.Now()}, true
	next.firstItem = l.dialer.encodeHostDescription(next)
	l.recordStateFootprint(next)
	l.startReader(next)
	go l.writeRequests(next)
	l.reviewStandby(next)
	l.scheduleReturnToAgent(next)
}

// startReader does nothing if c has had one. The caller holds the mutex.
func (l *Link) startReader(c *connection) {
	if !c.hasReader {
		c.hasReader = true
		c.handlePartialFrame = func() { l.handlePartialFrame(c) }
		l.recordFootprints(c)
		go l.readResponses(c)
	}
}

// dropConnection closes the connection and dials a new one, unless the client is
// closed. The caller holds the mutex.
func (l *Link) dropConnection(cause error) {
	l.detachConnection().closeSocket()
	l.core.SetDisconnected(cause)
	l.startDialing()
}

// detachConnection returns the connection, or nil, for the caller to close.
func (l *Link) detachConnection() (previous *connection) {
	if previous, l.connection = l.connection, nil; previous != nil {
		previous.outputReady.Signal()
		previous.closeDatagramPath()
	}
	return previous
}

// closeSocket does nothing for a nil connection.
func (c *connection) closeSocket() {
	if c != nil {
		c.socket.Close()
	}
}

// readResponses runs until the socket closes, whether connection is in use, replaced or a standby.
func (l *Link) readResponses(connection *connection) {
	for isOpen := true; isOpen; {
		items, err := connection.frames.ReadFrame()
		l.mutex.Lock()
		now := clock.Now()
		if err == nil {
			items, err = connection.sequence.ReceiveFrame(items, now)
		}
		if l.connection == connection {
			isOpen = l.handleResponses(now, items, err, l.hooks.FinishReceive)
		} else {
			isOpen = l.handleStandbyInput(connection, items, err)
		}
		l.mutex.Unlock()
	}
}

// observedStream is the source of a connection's frames. It reports each read that has ended inside a frame.
type observedStream struct{ connection *connection }

func (s observedStream) Read(data []byte) (int, error) {
	c := s.connection
	if _, unreadSize := c.frames.GetBufferSizes(); unreadSize > 0 && c.handlePartialFrame != nil {
		c.handlePartialFrame()
	}
	return c.stream.Read(data)
}

// handlePartialFrame keeps a large frame on a slow link from looking like a frozen gateway.
func (l *Link) handlePartialFrame(connection *connection) {
	l.mutex.Lock()
	defer l.endUpdate()
	if l.connection == connection && connection.liveness.recordPartialFrame(max(clock.Now(), l.core.Now())) {
		l.core.SendPing()
	}
}

// handleResponses takes the result of a read from either path of the connection in use.
// The caller holds the mutex. finish is Hooks.FinishReceive or Hooks.FinishUpdate.
func (l *Link) handleResponses(now clock.Instant, items []byte, err error, finish func()) (isOpen bool) {
	if err == nil && len(items) == 0 {
		return true
	}
	if err == nil {
		err = l.core.Receive(now, items)
	}
	address, isRedirected := l.core.TakeRedirect() // Also after an error, or the next connection would follow it.
	if err != nil {
		l.dropConnection(err)
		l.hooks.FinishUpdate()
		return false
	}
	health := &l.connection.liveness
	if finishProbe := health.finishProbe; finishProbe != nil && !l.core.HasPendingProbe() {
		health.finishProbe = nil
		finishProbe()
	}
	if health.recordReceive(l.core.Now(), l.core.HasReceivedAnswer(), l.core.CountAwaitedResponses() > 0) {
		l.core.SendPing()
	}
	if isRedirected {
		l.startRedirect(address)
	}
	finish()
	return true
}

// startWrite sends the core's output, and never blocks. The caller holds the mutex.
//
// If no response is expected, the caller writes, which saves waking a thread.
// Otherwise more requests are likely to follow, and the writer joins them.
func (l *Link) startWrite(connection *connection) {
	now := l.core.Now()
	if connection.direct != nil && connection.liveness.state == livenessIdle && !connection.isWriting {
		if output := l.takeOutput(connection); output.datagrams != nil {
			output.datagrams.send(output.encoded)
		} else if !connection.direct.TryWriteThrough(connection.stream, connection.prepareStreamWrite(output, now)) {
			l.sendStreamPing() // The writer sends the rest ahead of it.
		}
	}
	connection.liveness.recordSend(now)
	if l.core.HasOutput() {
		connection.outputReady.Signal()
	}
}

// writeRequests sends, in each write, all that was queued during the previous one.
func (l *Link) writeRequests(connection *connection) {
	l.mutex.Lock()
	defer l.endUpdate()
	for l.connection == connection {
		if !l.core.HasOutput() {
			connection.outputReady.Wait()
			continue
		}
		output, now := l.takeOutput(connection), l.core.Now()
		connection.liveness.recordSend(now)
		connection.isWriting = true
		hasDeepPipeline := l.core.CountAwaitedResponses() >= deepPipelineLength
		l.mutex.Unlock()

		var err error
		if output.datagrams != nil {
			output.datagrams.send(output.encoded)
		} else {
			_, err = connection.stream.Write(connection.prepareStreamWrite(output, now))
		}
		if hasDeepPipeline {
			time.Sleep(deepPipelineInterval)
		}

		l.mutex.Lock()
		connection.isWriting = false
		if err != nil && l.connection == connection {
			l.dropConnection(err)
		}
	}
	connection.hasWriter = false
}

// output is one write. It is valid until the next one.
type output struct {
	// encoded is a datagram for datagrams or, if that is nil, what precedes the frames of items on the stream.
	datagrams      *datagramPath
	encoded, items []byte
}

// takeOutput selects the path of the core's output, and keeps its memory as the core's next buffer. The caller holds the mutex.
func (l *Link) takeOutput(c *connection) output {
	if c.datagrams != nil {
		c.datagrams.footprints.Write.Prefetch()
	} else {
		c.footprints.Write.Prefetch()
	}
	items := l.core.TakeOutput(c.itemBuffer)
	if c.firstItem != nil {
		items, c.firstItem = append(c.firstItem, items...), nil
	}
	encoded, isDatagram := c.sequence.EncodeOutput(c.frameBuffer, items, l.core.Now())
	if c.itemBuffer, c.frameBuffer = items, encoded; isDatagram {
		return output{datagrams: c.datagrams, encoded: encoded}
	}
	l.probeDatagramPath(c)
	return output{encoded: encoded, items: items}
}

// prepareStreamWrite returns the bytes to write. It delays TCP's acknowledgements, so that a release carries that of its grant.
func (c *connection) prepareStreamWrite(output output, now clock.Instant) []byte {
	if c.direct != nil && !c.address.isLocal() && now.Sub(c.writtenAt) >= delayedAcknowledgementTimeout {
		c.direct.DelayAcknowledgements()
	}
	frames := protocol.AppendItemFrames(output.encoded, output.items, maxRequestFrameSize)
	c.frameBuffer, c.writtenAt = frames, now
	if cap(output.items) > maxRetainedBufferSize {
		c.itemBuffer, c.frameBuffer = nil, nil
	}
	return frames
}

// encodeStreamRequest returns the bytes that carry request outside the core's output. It requires the mutex once c has a reader.
func (c *connection) encodeStreamRequest(request *meridianv1.Request) []byte {
	c.sequence.RequireStream()
	item := protocol.AppendItem(nil, request)
	prefix, _ := c.sequence.EncodeOutput(nil, item, clock.Now())
	return protocol.AppendFrame(prefix, item)
}

// sendStreamPing sends a PING that no loss of a datagram can delay. The caller holds the mutex.
func (l *Link) sendStreamPing() {
	l.connection.sequence.RequireStream()
	l.core.SendPing()
}
