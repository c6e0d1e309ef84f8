package netio

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// LimitUnsentBytes makes writes to the TCP socket conn block while the kernel has size bytes that it has not yet transmitted.
func LimitUnsentBytes(conn syscall.Conn, size int) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, size)
	})
	return errors.Join(controlErr, err)
}
