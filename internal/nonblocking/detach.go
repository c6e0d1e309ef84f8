package nonblocking

import (
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// Detach closes conn and returns its socket as a file that Go's network poller
// does not watch, so that input wakes only a Poller that waits for it.
func Detach(conn *net.TCPConn) (file *os.File, descriptor int, err error) {
	defer conn.Close()
	raw, err := conn.SyscallConn()
	if err != nil {
		return nil, 0, err
	}
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, err); err != nil {
		return nil, 0, err
	}
	// os.NewFile registers a descriptor only if it is in non-blocking mode.
	err = unix.SetNonblock(descriptor, false)
	file = os.NewFile(uintptr(descriptor), "socket")
	if err := errors.Join(err, unix.SetNonblock(descriptor, true)); err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, descriptor, nil
}
