package netio

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// HasHungUp reports, without blocking, whether either side has closed conn, even if input is unread.
func HasHungUp(conn syscall.Conn) (hasHungUp bool) {
	raw, err := conn.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			polled := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN | hangupEvent}}
			_, err := unix.Poll(polled, 0)
			hasHungUp = err == nil && polled[0].Revents&(hangupEvent|unix.POLLERR) != 0
		})
	}
	return hasHungUp || err != nil
}
