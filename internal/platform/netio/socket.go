// Package netio reads and writes sockets without parking a goroutine or
// notifying the Go scheduler, so that a small message costs no thread wake-up.
package netio

import (
	"errors"
	"io"
	"os"
	"syscall"

	"github.com/cinderholt/meridian/internal/platform/cpucache"
)

// ErrWouldBlock reports that a socket has no input. It is a timeout, the one kind
// of read error after which crypto/tls can read again.
var ErrWouldBlock = os.ErrDeadlineExceeded

// Socket is a socket of package net. It allows one reader and one writer at a time.
type Socket struct {
	raw         syscall.RawConn
	read, write transfer
}

// transfer holds the arguments and results of a system call, so that passing it
// to a syscall.RawConn allocates nothing.
type transfer struct {
	data  []byte
	waits bool
	count int
	err   error
	run   func(descriptor uintptr) (isDone bool)
	// footprint, unless it is nil, is prefetched after a wait.
	footprint *cpucache.Footprint
}

func (t *transfer) bind(call func(descriptor uintptr, data []byte) (int, error)) {
	t.run = func(descriptor uintptr) bool {
		if t.err != nil && t.footprint != nil {
			t.footprint.Prefetch()
		}
		if t.count, t.err = call(descriptor, t.data); t.err == nil {
			return true
		}
		t.count = 0
		return !t.waits || !errors.Is(t.err, syscall.EAGAIN)
	}
}

// NewSocket returns a Socket for conn, which the caller still owns.
func NewSocket(conn syscall.Conn) (*Socket, error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &Socket{raw: raw, read: transfer{waits: true}}
	s.read.bind(receiveBytes)
	s.write.bind(sendBytes)
	return s, nil
}

// Read implements io.Reader. It waits for input.
func (s *Socket) Read(buffer []byte) (int, error) {
	s.read.data = buffer
	err := s.raw.Read(s.read.run)
	s.read.data = nil
	switch {
	case err != nil:
		return 0, err
	case s.read.count == 0 && s.read.err == nil && len(buffer) > 0:
		return 0, io.EOF
	default:
		return s.read.count, s.read.err
	}
}

// TryWrite writes what the socket's buffer accepts, and returns the rest of data.
func (s *Socket) TryWrite(data []byte) (rest []byte, err error) {
	s.write.data = data
	err = s.raw.Write(s.write.run)
	s.write.data = nil
	if err != nil {
		return data, err
	}
	return getUnsentBytes(data, s.write.count, s.write.err)
}

// getUnsentBytes takes the results of sendBytes. A full socket is not an error.
func getUnsentBytes(data []byte, count int, sendErr error) (rest []byte, err error) {
	switch {
	case sendErr == nil:
		return data[count:], nil
	case errors.Is(sendErr, syscall.EAGAIN):
		return data, nil
	default:
		return data, sendErr
	}
}
