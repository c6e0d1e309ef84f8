package netio

import (
	"errors"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// MaxEventCount bounds the descriptors that one Wait returns.
const MaxEventCount = 256

// waitable is a descriptor that a goroutine waits for in Go's network poller. A
// blocking system call would keep a processor from the other goroutines.
type waitable struct {
	descriptor int
	file       *os.File
	raw        syscall.RawConn
}

// newWaitable takes the results of the call that created descriptor.
func newWaitable(descriptor int, err error) (waitable, error) {
	if err != nil {
		return waitable{}, err
	}
	if err := unix.SetNonblock(descriptor, true); err != nil {
		return waitable{}, errors.Join(err, unix.Close(descriptor))
	}
	file := os.NewFile(uintptr(descriptor), "poller")
	raw, err := file.SyscallConn()
	return waitable{descriptor, file, raw}, err
}
