package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	meridianv1 "github.com/cinderholt/meridian/api/meridian/v1"
	"github.com/cinderholt/meridian/internal/gateway/access"
	"github.com/cinderholt/meridian/internal/platform/netio"
	"github.com/cinderholt/meridian/internal/platform/pki"
	"github.com/cinderholt/meridian/internal/protocol"
)

const (
	handshakeTimeout = 10 * time.Second
	// lingerTimeout is how long a rejected client has to read the reason. Closing
	// with unread input would reset the connection and could discard it.
	lingerTimeout = time.Second
	// A flood occupies a reader for one slice of a frame at a time, which takes at most 0.3 ms.
	readSliceSize = 2 << 10
)

// connection is a client on a socket.
type connection struct {
	client
	socket socket
	// stream is socket, or TLS over it.
	stream net.Conn
	frames *protocol.FrameReader
	// input guards unreadItems, and the calls of addFrame.
	input inputLock
	// unreadItems is the rest of the last frame.
	unreadItems []byte
	// These flags are for frames above access.InputAllowance.
	needsReservation, hasReservation, isLargeFrameComplete, exceedsInputBudget bool
	// frameBuffer is that of the latest such frame.
	frameBuffer *access.FrameBuffer
	// stallDuration is the time since the last input of such a frame, in nanoseconds.
	stallDuration    atomic.Int64
	stopStallMonitor context.CancelFunc
	// lastRequestAt is the time since Gateway.startedAt, in nanoseconds.
	lastRequestAt atomic.Int64
	// progressEventDueAt is such a time too, or 0 between frames. input guards it and progressIntervalCount.
	progressEventDueAt    time.Duration
	progressIntervalCount int
	// nextInTask belongs to the writer of the output queue.
	nextInTask *connection
	// stopWatchingPeer is nil without TLS.
	stopWatchingPeer func() bool
	path             datagramPath

	// The footprints are last, because the garbage collector scans an object only up to its last pointer.

	// datagramFootprints is constant once hasDatagramFootprints is set.
	hasDatagramFootprints atomic.Bool
	datagramFootprints    netio.Footprints
	footprints            netio.Footprints
}

func (g *Gateway) openConnection(conn *net.TCPConn) {
	c := &connection{client: client{gateway: g, address: conn.RemoteAddr().String(), localAddress: conn.LocalAddr().(*net.TCPAddr).AddrPort()}}
	c.socket.TCPConn = conn
	c.initializePath(conn.RemoteAddr().(*net.TCPAddr).AddrPort())
	unregister := context.AfterFunc(g.lifetime, func() { _ = conn.Close() })
	identity, err := c.performHandshake()
	unregister()
	if err == nil {
		err = c.socket.detach()
	}
	if err != nil {
		g.reportHandshakeFailure(c.address, err)
		_ = conn.Close()
		return
	}
	if err := c.open(identity, c); err != nil {
		c.closeSocket(newFailure(meridianv1.Status_STATUS_RESOURCE_EXHAUSTED, err))
		return
	}
	c.frames = protocol.NewFrameReader(c.stream, access.InputAllowance)
	if stream, usesTLS := c.stream.(*tls.Conn); usesTLS {
		if err = g.options.Credentials.WaitForRevocations(g.lifetime); err == nil {
			c.stopWatchingPeer, err = g.options.Credentials.WatchPeer(stream.ConnectionState(), c.abort)
		}
		if err != nil {
			c.close()
			c.closeSocket(newFailure(meridianv1.Status_STATUS_UNAVAILABLE, err))
			return
		}
		pki.ReleaseHandshakeState(stream)
	}
	c.footprints = c.recordFootprints()

	// TLS may have read frames along with the preface, and no poller reports those.
	c.readRemainingFrames(g.stalls.getPause(time.Since(g.startedAt)), g.readers[g.lastReaderIndex.Add(1)%uint64(len(g.readers))])
}

// reportHandshakeFailure logs at exponentially growing counts, because anyone
// who can reach the port can cause a failure.
func (g *Gateway) reportHandshakeFailure(address string, err error) {
	if g.lifetime.Err() != nil || errors.Is(err, io.EOF) {
		return
	}
	if count := g.counters.handshakeFailureCount.Add(1); count&(count-1) == 0 {
		g.options.Logger.Warn("client handshake failed", "address", address, "failure_count", count, "error", err)
	}
}

func (c *connection) performHandshake() (identity string, err error) {
	if err := c.socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return "", err
	}
	c.socket.handshake = &handshake{scheduler: c.gateway.handshakes, conn: c.socket.TCPConn}
	defer func() {
		c.socket.handshake.releaseSlot()
		c.socket.handshake = nil
	}()
	c.stream, identity = &c.socket, access.Anonymous
	if c.gateway.tlsConfig != nil {
		stream := tls.Server(&c.socket, c.gateway.tlsConfig)
		if err := stream.Handshake(); err != nil {
			return "", err
		}
		if identity, _, err = pki.GetPeerIdentity(stream.ConnectionState()); err != nil {
			return "", err
		}
		c.stream = stream
		c.socket.handshake.releaseSlot() // The prefaces must not wait behind other handshakes.
	}
	if err := protocol.WritePreface(c.stream, protocol.ClientMagic); err != nil {
		return "", err
	}
	if err := protocol.ReadPreface(c.stream, protocol.ClientMagic); err != nil {
		return "", err
	}
	return identity, c.socket.SetDeadline(time.Time{})
}

// readFrames adds the frames that the socket has received to requests, in slices. If it stops after a
// slice, it returns the result of getReadPause. If the connection has ended, violation is the
// client's protocol error, if any.
func (c *connection) readFrames(requests *requestBuffer, now time.Time) (resumed <-chan struct{}, isOpen bool, violation error) {
	c.gateway.lockInput(requests, &c.input)
	for ; resumed == nil; resumed = c.getReadPause(now) {
		if len(c.unreadItems) == 0 {
			c.unreadItems = nil // An empty slice would retain the buffer of a large frame.
			frame, err := c.readFrame()
			if err != nil {
				if c.needsReservation {
					return newPause(0), true, nil
				}
				if errors.Is(err, protocol.ErrFrameTooLarge) {
					violation = err
				}
				if isOpen = errors.Is(err, netio.ErrWouldBlock); isOpen {
					c.reportFrameProgress(now)
				}
				return nil, isOpen, violation
			}
			c.progressEventDueAt = 0
			if c.unreadItems, err = c.receiveFrame(frame); err != nil {
				return nil, false, err
			}
			c.lastRequestAt.Store(int64(now.Sub(c.gateway.startedAt)))
		}
		slice, rest, err := protocol.CutItems(c.unreadItems, readSliceSize)
		if err != nil {
			slice = c.unreadItems // addFrame reports the malformed item.
		}
		c.unreadItems = rest
		needsWriter, err := c.addFrame(requests, slice, now)
		if needsWriter {
			runWriteTask(c)
		}
		if err != nil {
			return nil, false, err
		}
	}
	c.input.pause = resumed
	return resumed, true, nil
}

// readRemainingFrames handles the received data of a connection that no reader has, with
// the pauses that it requires, and then passes the connection to next.
func (c *connection) readRemainingFrames(resumed <-chan struct{}, next *reader) {
	var requests requestBuffer
	for {
		if resumed != nil {
			select {
			case <-resumed:
			case <-c.gateway.lifetime.Done():
			}
		}
		if isAborted := !c.output.isOpen(); isAborted || c.needsReservation && c.waitForReservation() != nil {
			c.finish(nil)
			return
		}
		pause, isOpen, violation := c.readFrames(&requests, time.Now())
		c.gateway.submitRequestBuffer(&requests)
		if !isOpen {
			c.finish(violation)
			return
		}
		if resumed = pause; resumed == nil {
			next.addConnection(c)
			return
		}
	}
}

// finish ends a connection that no reader has.
func (c *connection) finish(violation error) {
	if c.stopWatchingPeer != nil {
		c.stopWatchingPeer()
	}
	c.closeInput()
	c.releaseReservation()
	c.frames, c.unreadItems = nil, nil // closeSocket may linger.
	c.close()
	if violation == nil {
		c.closeSocket(nil)
	} else {
		c.closeSocket(newFailure(meridianv1.Status_STATUS_INVALID_ARGUMENT, violation))
	}
}

// closeSocket first sends finalResponse, unless that is nil.
func (c *connection) closeSocket(finalResponse *meridianv1.Response) {
	if finalResponse != nil {
		if c.output.add(protocol.AppendItem(nil, finalResponse)) {
			runWriteTask(c)
		}
		c.socket.discardInput(lingerTimeout)
	}
	c.output.close()
	c.socket.detached.Close()
}

func (c *connection) requestWriter(isUrgent bool) { c.gateway.writers.addReady(c, isUrgent) }

// writeOutput adds the queued frames to batch, or writes them without blocking. The caller must
// be the output queue's writer. If the socket is full, a new goroutine becomes the writer.
func (c *connection) writeOutput(batch *outputBatch) {
	frames := c.output.take()
	if frames == nil {
		c.abort()
		return
	}
	prefix, isDatagram := c.encodeOutput(batch, frames.data)
	if isDatagram {
		frames.release()
		return
	}
	if len(prefix) > 0 {
		frames.data = slices.Insert(frames.data, 0, prefix...)
	}
	_, err := c.stream.Write(frames.data)
	frames.release()
	if err != nil || c.socket.trySend() {
		c.finishWrite(err)
		return
	}
	go func() { c.finishWrite(c.socket.sendRemainder(c.gateway.options.IdleTimeout)) }()
}

func (c *connection) finishWrite(err error) {
	if err != nil {
		c.abort()
	} else if c.output.finish() {
		c.gateway.writers.dispatchTask(c)
	}
}

// abort makes the reader finish the connection. Any goroutine may call it, repeatedly.
func (c *connection) abort() {
	c.output.close()
	c.socket.detached.ShutDown()
}
