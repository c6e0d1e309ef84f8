package cohort

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// writeWindow is how long synchronized writes pass after each multiple of their period.
	writeWindow = 100 * time.Millisecond
	// faultPollInterval is the resolution of a wait for a socket's state.
	faultPollInterval = 10 * time.Millisecond
)

var errSocketFault = errors.New("generator: the client's network has an injected fault")

// socketFault describes how sockets fail. Every fault also prevents reconnects.
type socketFault struct {
	// isUnresponsive discards writes. With isUnresponsive or blocksReads, a socket stays open
	// when its client closes it.
	isUnresponsive bool
	blocksReads    bool
	// writePeriod delays each write until the wall clock reaches its next multiple.
	writePeriod time.Duration
}

// Sockets injects faults into the TCP connections of some clients. The zero value
// has no fault.
type Sockets struct {
	fault atomic.Pointer[socketFault]
	// open is the set of *socket that are not closed.
	open sync.Map
}

// DialContext is for client.Config.
func (s *Sockets) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if s.fault.Load() != nil {
		return nil, errSocketFault
	}
	connection, err := (&net.Dialer{KeepAlive: -1}).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	opened := &socket{Conn: connection, owner: s}
	s.open.Store(opened, nil)
	return opened, nil
}

func (s *Sockets) getFault() socketFault {
	if fault := s.fault.Load(); fault != nil {
		return *fault
	}
	return socketFault{}
}

// isAwaitingResponse reports whether a socket has read nothing since its last write.
func (s *Sockets) isAwaitingResponse() bool {
	for opened := range s.open.Range {
		if opened.(*socket).isAwaitingResponse.Load() {
			return true
		}
	}
	return false
}

// getLastRequestTime returns the last write to the socket in use. A standby's last write may be later, but not its last two.
func (s *Sockets) getLastRequestTime() time.Time {
	var previousWrittenAt, writtenAt int64
	for key := range s.open.Range {
		if opened := key.(*socket); opened.previousWrittenAt.Load() > previousWrittenAt {
			previousWrittenAt, writtenAt = opened.previousWrittenAt.Load(), opened.writtenAt.Load()
		}
	}
	return time.Unix(0, writtenAt)
}

// closeAll closes the sockets as the kernel does when their process exits.
func (s *Sockets) closeAll() {
	for opened := range s.open.Range {
		opened.(*socket).Conn.Close()
	}
	s.open.Clear()
}

type socket struct {
	net.Conn
	owner              *Sockets
	isAwaitingResponse atomic.Bool
	// The times of the last two writes are in Unix nanoseconds.
	previousWrittenAt, writtenAt atomic.Int64
}

func (s *socket) Read(buffer []byte) (int, error) {
	for s.owner.getFault().blocksReads {
		time.Sleep(faultPollInterval)
	}
	defer s.isAwaitingResponse.Store(false)
	return s.Conn.Read(buffer)
}

func (s *socket) Write(data []byte) (int, error) {
	fault := s.owner.getFault()
	if fault.isUnresponsive {
		return len(data), nil
	}
	if fault.writePeriod > 0 {
		if phase := time.Duration(time.Now().UnixNano()) % fault.writePeriod; phase > writeWindow {
			time.Sleep(fault.writePeriod - phase)
		}
	}
	s.isAwaitingResponse.Store(true)
	s.previousWrittenAt.Store(s.writtenAt.Swap(time.Now().UnixNano()))
	return s.Conn.Write(data)
}

func (s *socket) Close() error {
	if fault := s.owner.getFault(); fault.isUnresponsive || fault.blocksReads {
		return nil
	}
	s.owner.open.Delete(s)
	return s.Conn.Close()
}
