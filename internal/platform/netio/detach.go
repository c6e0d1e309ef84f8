package netio

import (
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// DetachedSocket is a stream socket that Go's network poller does not watch, so its
// input wakes only the event loop that serves it. One goroutine at a time owns it,
// and calls Receive, Read and Close. Any goroutine may call the other methods.
type DetachedSocket struct {
	descriptor int
	// unread is part of the buffer that was passed to Receive.
	unread []byte
	// mutex keeps Close from releasing the descriptor while it is in use.
	mutex  sync.Mutex
	isOpen bool
}

// Adopt closes conn and takes its socket.
func (s *DetachedSocket) Adopt(conn interface {
	syscall.Conn
	io.Closer
}) error {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	controlErr := raw.Control(func(original uintptr) {
		s.descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0)
		s.isOpen = err == nil
	})
	return errors.Join(controlErr, err)
}

// Descriptor returns the file descriptor, which is valid until Close.
func (s *DetachedSocket) Descriptor() int { return s.descriptor }

// Receive fills buffer with one system call. Unless it fails, the caller must Read
// until ErrWouldBlock, or call ReleaseBuffer, before it uses buffer again.
func (s *DetachedSocket) Receive(buffer []byte) error {
	count, err := receiveBytes(uintptr(s.descriptor), buffer)
	switch {
	case err == nil && count == 0:
		return io.EOF
	case err == nil:
		s.unread = buffer[:count]
	case !errors.Is(err, unix.EAGAIN):
		return err
	}
	return nil
}

// ReleaseBuffer copies the unread data, so that the caller of Receive may use its buffer again.
func (s *DetachedSocket) ReleaseBuffer() { s.unread = slices.Clone(s.unread) }

// Read returns what Receive has received, and then ErrWouldBlock.
func (s *DetachedSocket) Read(buffer []byte) (int, error) {
	if len(s.unread) == 0 {
		return 0, ErrWouldBlock
	}
	count := copy(buffer, s.unread)
	s.unread = s.unread[count:]
	return count, nil
}

// TryWrite writes what the socket's buffer accepts, and returns the rest of data.
func (s *DetachedSocket) TryWrite(data []byte) (rest []byte, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isOpen {
		return data, net.ErrClosed
	}
	count, err := sendBytes(uintptr(s.descriptor), data)
	return getUnsentBytes(data, count, err)
}

// WriteWithin blocks until the socket has accepted data, timeout has passed, or ShutDown is called.
func (s *DetachedSocket) WriteWithin(data []byte, timeout time.Duration) error {
	s.mutex.Lock()
	duplicate, err := -1, net.ErrClosed
	if s.isOpen {
		duplicate, err = unix.FcntlInt(uintptr(s.descriptor), unix.F_DUPFD_CLOEXEC, 0)
	}
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	file := os.NewFile(uintptr(duplicate), "socket") // Go's network poller watches it meanwhile.
	defer file.Close()
	if err := file.SetWriteDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err = file.Write(data)
	return err
}

// CountUnacknowledgedBytes returns the size of the written data that the peer has not acknowledged, or 0 after Close.
func (s *DetachedSocket) CountUnacknowledgedBytes() (count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isOpen {
		count, _ = countUnacknowledgedBytes(s.descriptor) // It fails only for a listening socket.
	}
	return count
}

// ShutDown ends reads and writes, and keeps the descriptor reserved.
func (s *DetachedSocket) ShutDown() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isOpen {
		_ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR) // It fails only if the connection has ended.
	}
}

// Close releases the descriptor, if there is one.
func (s *DetachedSocket) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isOpen {
		s.isOpen = false
		_ = unix.Close(s.descriptor) // The descriptor is released even after an error.
	}
}
