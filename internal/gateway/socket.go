package gateway

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// maxUnsentSize bounds the TLS records that a client causes with key updates.
	maxUnsentSize = 2 * maxOutputSize
	// blockingWriteSize is the output that a slow client must accept per idle timeout.
	blockingWriteSize = 64 << 10
)

// socket is the net.Conn beneath TLS. crypto/tls cannot resume a partial write,
// so after the handshake Write only collects records, and the connection's writer
// sends them. That also joins the records of a large frame into one system call.
type socket struct {
	*net.TCPConn
	raw syscall.RawConn
	// handshakeSlots is a semaphore. It is nil after the handshake.
	handshakeSlots chan struct{}
	// writeTask is the method value of writeDescriptor, allocated once.
	writeTask func(descriptor uintptr) bool

	// The mutex is needed because a TLS read can write.
	mutex     sync.Mutex
	collected *buffer

	// unsent is the end of sending.data. These fields belong to the writer.
	sending *buffer
	unsent  []byte
}

func newSocket(conn *net.TCPConn) (*socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &socket{TCPConn: conn, raw: raw}
	s.writeTask = s.writeDescriptor
	return s, nil
}

// beginHandshake occupies one of slots until endHandshake, except while Read waits
// for the client. Otherwise the cryptography of thousands of reconnecting clients
// would fill the scheduler's run queues, ahead of renewals and Raft heartbeats.
func (s *socket) beginHandshake(slots chan struct{}) {
	s.handshakeSlots = slots
	slots <- struct{}{}
}

func (s *socket) endHandshake() {
	<-s.handshakeSlots
	s.handshakeSlots = nil
}

func (s *socket) Read(data []byte) (int, error) {
	if slots := s.handshakeSlots; slots != nil {
		<-slots
		defer s.beginHandshake(slots)
	}
	return s.TCPConn.Read(data)
}

func (s *socket) Write(data []byte) (int, error) {
	if s.handshakeSlots != nil {
		return s.TCPConn.Write(data)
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
	s.unsent = s.sending.data
	if s.raw.Write(s.writeTask) != nil || len(s.unsent) > 0 {
		return false
	}
	s.releaseSending()
	return true
}

func (s *socket) writeDescriptor(descriptor uintptr) (isDone bool) {
	if count, err := syscall.Write(int(descriptor), s.unsent); err == nil {
		s.unsent = s.unsent[count:]
	}
	return true
}

// sendRemainder blocks until the bytes that trySend left are sent, or the client
// has made no progress for timeout.
func (s *socket) sendRemainder(timeout time.Duration) error {
	defer s.releaseSending()
	for chunk := range slices.Chunk(s.unsent, blockingWriteSize) {
		deadlineErr := s.SetWriteDeadline(time.Now().Add(timeout))
		if _, err := s.TCPConn.Write(chunk); err != nil || deadlineErr != nil {
			return errors.Join(err, deadlineErr)
		}
	}
	return s.SetWriteDeadline(time.Time{})
}

func (s *socket) releaseSending() {
	s.sending.release()
	s.sending, s.unsent = nil, nil
}
