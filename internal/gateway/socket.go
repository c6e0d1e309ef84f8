package gateway

import (
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"github.com/cinderholt/meridian/internal/platform/netio"
)

const (
	// maxUnsentSize bounds the TLS records that a client causes with key updates.
	maxUnsentSize = 2 * maxOutputSize
	// minProgressSize is the output that a slow client must accept per idle timeout.
	minProgressSize = 64 << 10
	// No poller watches a full or closing socket. It is tried again at intervals
	// that double between these bounds.
	minRetryInterval = time.Millisecond
	maxRetryInterval = 50 * time.Millisecond
)

// closedConn stands for each detached socket's TCPConn, so that those can be freed. Its methods return errors.
var closedConn = new(net.TCPConn)

// socket is the net.Conn beneath TLS. crypto/tls cannot resume a partial write,
// so after the handshake Write only collects records, and the connection's writer
// sends them. That also joins the records of a large frame into one system call.
// Likewise Read returns only what the connection's reader has received.
type socket struct {
	// TCPConn is closed after the handshake, and detached replaces it.
	*net.TCPConn
	detached netio.DetachedSocket
	// handshake is nil once the prefaces are exchanged.
	handshake *handshake

	// The mutex is needed because a TLS read can write.
	mutex     sync.Mutex
	collected *buffer

	// unsent is the end of sending.data. These fields belong to the writer.
	sending *buffer
	unsent  []byte
}

func (s *socket) detach() error {
	if err := s.detached.Adopt(s.TCPConn); err != nil {
		return err
	}
	s.TCPConn = closedConn
	// The listener has checked only the descriptor that this one duplicates.
	err := netio.CheckReserve(s.detached.Descriptor())
	if err != nil {
		s.detached.Close()
	}
	return err
}

func (s *socket) Read(data []byte) (int, error) {
	if s.handshake != nil {
		return s.handshake.Read(data)
	}
	return s.detached.Read(data)
}

// discardInput returns when the client closes, or after timeout.
func (s *socket) discardInput(timeout time.Duration) {
	buffer := make([]byte, 4096)
	for start := time.Now(); time.Since(start) < timeout && s.detached.Receive(buffer) == nil; {
		if _, err := s.detached.Read(buffer); err != nil {
			time.Sleep(maxRetryInterval)
		}
	}
}

func (s *socket) Write(data []byte) (int, error) {
	if s.handshake != nil {
		return s.handshake.Write(data)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.collected == nil {
		s.collected = allocateBuffer()
	}
	if size := len(s.collected.data) + len(data); size > maxUnsentSize {
		return 0, fmt.Errorf("unsent output (%d bytes) must not exceed %d bytes", size, maxUnsentSize)
	}
	s.collected.data = append(s.collected.data, data...)
	return len(data), nil
}

// trySend sends the collected bytes without blocking. If it returns false, the
// caller must call sendRemainder, which also reports any error.
func (s *socket) trySend() (isComplete bool) {
	s.mutex.Lock()
	s.sending, s.collected = s.collected, nil
	s.mutex.Unlock()
	if s.unsent, _ = s.detached.TryWrite(s.sending.data); len(s.unsent) > 0 {
		return false
	}
	s.releaseSending()
	return true
}

// sendRemainder blocks until the bytes that trySend left are sent, or the client
// has made no progress for timeout.
func (s *socket) sendRemainder(timeout time.Duration) error {
	defer s.releaseSending()
	progressAt, sizeAtProgress, interval := time.Now(), len(s.unsent), minRetryInterval
	for {
		rest, err := s.detached.TryWrite(s.unsent)
		if s.unsent = rest; err != nil || len(rest) == 0 {
			return err
		}
		if sizeAtProgress-len(rest) >= minProgressSize {
			progressAt, sizeAtProgress, interval = time.Now(), len(rest), minRetryInterval
		} else if time.Since(progressAt) > timeout {
			return os.ErrDeadlineExceeded
		}
		time.Sleep(interval)
		interval = min(2*interval, maxRetryInterval)
	}
}

func (s *socket) releaseSending() {
	s.sending.release()
	s.sending, s.unsent = nil, nil
}
