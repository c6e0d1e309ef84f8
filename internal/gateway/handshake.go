package gateway

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"syscall"
	"time"

	"github.com/cinderholt/meridian/internal/platform/netio"
)

const (
	// With one processor, handshakes alternate with all other work, because Go polls
	// sockets promptly only on an idle processor. A pause lasts at least minHandshakePause,
	// and the time slice after it is timeSlicePerPause times as long, up to maxTimeSlice.
	minHandshakePause = time.Millisecond
	timeSlicePerPause = 3
	maxTimeSlice      = 20 * time.Millisecond
	// handshakeRecordType is the first byte of a TLS server's ServerHello record.
	handshakeRecordType = 22
)

// handshakeScheduler limits the processor time of TLS handshakes, so that
// thousands of reconnecting clients delay neither connected clients nor Raft
// heartbeats (journal/reconnect-storms.md).
//
// A handshake computes only while it holds a slot, and holds none while it waits
// for its client. New handshakes wait for a slot one at a time, so those in
// progress finish first, and clients are connected in their order of arrival.
type handshakeScheduler struct {
	// slots has the free slots. Each is the remainder of its time slice.
	slots chan time.Duration
	// admission is a FIFO mutex, held by the new handshake that waits for a slot.
	admission   chan struct{}
	needsPauses bool
}

// newHandshakeScheduler gives handshakes half of processorCount processors.
func newHandshakeScheduler(processorCount int) *handshakeScheduler {
	s := &handshakeScheduler{
		slots:       make(chan time.Duration, max(1, processorCount/2)),
		admission:   make(chan struct{}, 1),
		needsPauses: processorCount == 1,
	}
	for range cap(s.slots) {
		s.slots <- 0
	}
	return s
}

// returnSlot frees a slot, after a pause if its time slice has no remainder.
func (s *handshakeScheduler) returnSlot(remainder time.Duration) {
	if remainder > 0 || !s.needsPauses {
		s.slots <- max(remainder, 0)
		return
	}
	pausedAt := time.Now()
	time.AfterFunc(minHandshakePause, func() {
		runtime.Gosched() // The goroutines that the pause has woken run first.
		s.slots <- min(timeSlicePerPause*time.Since(pausedAt), maxTimeSlice)
	})
}

// handshake does the blocking I/O of one connection until its prefaces are exchanged.
type handshake struct {
	scheduler *handshakeScheduler
	conn      *net.TCPConn
	// hasSlot is false until admit, and so always without TLS.
	hasSlot          bool
	timeSliceEnd     time.Time
	hasSentFirstByte bool
}

// admitHandshake is a tls.Config.GetConfigForClient. It runs after a well-formed
// ClientHello was read, and before any cryptography.
func admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	return nil, hello.Conn.(*socket).handshake.admit()
}

// admit waits for the first slot. It returns io.EOF if the client has given up meanwhile.
func (h *handshake) admit() error {
	if len(h.scheduler.slots) == 0 {
		// The kernel accepts connections for a frozen process too. The first byte of
		// the response, sent ahead, tells the client that this gateway is only busy.
		if _, err := h.conn.Write([]byte{handshakeRecordType}); err != nil {
			return err
		}
		h.hasSentFirstByte = true
	}
	h.scheduler.admission <- struct{}{}
	h.acquireSlot()
	<-h.scheduler.admission
	if isClosedByPeer(h.conn) {
		return io.EOF
	}
	return nil
}

func (h *handshake) acquireSlot() {
	remainder := <-h.scheduler.slots
	h.hasSlot, h.timeSliceEnd = true, time.Now().Add(remainder)
}

// releaseSlot does nothing without a slot.
func (h *handshake) releaseSlot() {
	if h.hasSlot {
		h.hasSlot = false
		h.scheduler.returnSlot(time.Until(h.timeSliceEnd))
	}
}

func (h *handshake) Read(data []byte) (int, error) {
	if h.hasSlot {
		h.releaseSlot()
		defer h.acquireSlot()
	}
	// Only the wait for the client counts, so a mass reconnect evicts no handshake that waits for a slot.
	netio.ClientHandshakes.AddConnection(h.conn)
	defer netio.ClientHandshakes.RemoveConnection(h.conn)
	return h.conn.Read(data)
}

func (h *handshake) Write(data []byte) (int, error) {
	if !h.hasSentFirstByte {
		return h.conn.Write(data)
	}
	if data[0] != handshakeRecordType {
		return 0, errors.New("a TLS alert cannot follow the first byte of a ServerHello")
	}
	h.hasSentFirstByte = false
	size, err := h.conn.Write(data[1:])
	return size + 1, err
}

// isClosedByPeer reports, without blocking, whether the input of conn has ended.
func isClosedByPeer(conn *net.TCPConn) (isClosed bool) {
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			size, _, err := syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
			isClosed = size == 0 && err == nil || errors.Is(err, syscall.ECONNRESET)
		})
	}
	return isClosed || err != nil
}
