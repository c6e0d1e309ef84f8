package netio

import (
	"cmp"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
)

// This file keeps client connections from using all of the process's
// file descriptors. A node stops if it cannot open a log segment or a snapshot.
//
// The kernel allocates the lowest free descriptor, so it is enough that no client
// keeps one of the highest.

// The reserve is 1/reserveDivisor of RLIMIT_NOFILE, up to maxReserve.
const (
	reserveDivisor = 8
	maxReserve     = 8192
)

func getReserve() (firstDescriptor, size uint64, err error) {
	var limit syscall.Rlimit
	err = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	size = min(limit.Cur/reserveDivisor, maxReserve)
	return limit.Cur - size, size, err
}

// CheckReserve returns EMFILE if a client's descriptor is reserved for files and peers.
// It then frees descriptors for the client's next attempt.
func CheckReserve(descriptor int) error {
	err := checkDescriptor(descriptor)
	if err != nil {
		ClientHandshakes.freeDescriptors()
	}
	return err
}

// IsInLowerHalf reports whether descriptor is among the first half of those that clients may use.
func IsInLowerHalf(descriptor int) bool { return checkDescriptor(2*descriptor) == nil }

// checkDescriptor returns EMFILE if descriptor is in the reserve.
func checkDescriptor(descriptor int) error {
	firstReserved, _, err := getReserve()
	if err == nil && uint64(descriptor) >= firstReserved {
		return syscall.EMFILE
	}
	return err
}

// checkConnection applies checkDescriptor to a TCP connection.
func checkConnection(conn net.Conn) error {
	var reserveErr error
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { reserveErr = checkDescriptor(int(descriptor)) })
	}
	return cmp.Or(err, reserveErr)
}

// LimitListener makes a TCP listener close each connection that has a reserved
// descriptor, so that its client tries another node at once. Accept returns no
// error for it, because a caller's backoff would delay all that are queued behind it.
func LimitListener(listener net.Listener, logger *slog.Logger) net.Listener {
	return &limitedListener{Listener: listener, logger: logger}
}

type limitedListener struct {
	net.Listener
	logger        *slog.Logger
	rejectedCount atomic.Uint64
}

func (l *limitedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if err = checkConnection(conn); err == nil {
			return conn, nil
		}
		_ = conn.Close()
		ClientHandshakes.freeDescriptors()
		// Anyone who can reach the port can cause a rejection, so only powers of two are logged.
		if count := l.rejectedCount.Add(1); count&(count-1) == 0 {
			l.logger.Warn("cannot accept a client connection", "listen_address", l.Addr(), "rejected_count", count, "error", err)
		}
	}
}
