package vfs

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// syncData calls fdatasync, which needs no journal commit after an overwrite.
func (f osFile) syncData() error {
	for {
		_, err := callDisk(unix.SYS_FDATASYNC, f.Fd(), 0, 0, 0)
		if err == nil {
			return nil
		}
		if !errors.Is(err, unix.EINTR) {
			return &fs.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
		}
	}
}

// isDeleted asks for the link count alone. Since Linux 6.13, reading a file's times makes its next write
// update them, and the sync of that write may then have to store the inode too (journal/direct-log-writes.md).
func (f osFile) isDeleted() bool {
	var status unix.Statx_t
	var emptyPath byte // unix.Statx would allocate it.
	_, _, errno := unix.Syscall6(unix.SYS_STATX, f.Fd(), uintptr(unsafe.Pointer(&emptyPath)), unix.AT_EMPTY_PATH, unix.STATX_NLINK, uintptr(unsafe.Pointer(&status)), 0)
	if errno != 0 || status.Mask&unix.STATX_NLINK == 0 {
		return f.hasNoLinks()
	}
	return status.Nlink == 0
}

const defaultMarkerParent = "/dev/shm"

func readBootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(id), err
}

// readClockOffset returns the offset of CLOCK_BOOTTIME in this process's time namespace (time_namespaces(7)).
func readClockOffset() (time.Duration, error) {
	offsets, err := os.ReadFile("/proc/self/timens_offsets")
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil // The kernel has no time namespaces.
	} else if err != nil {
		return 0, err
	}
	return parseClockOffset(string(offsets))
}

func parseClockOffset(offsets string) (time.Duration, error) {
	for line := range strings.Lines(offsets) {
		var clockID string
		var seconds, nanoseconds int64
		// Linux 5.6 prints the number of the clock.
		if _, err := fmt.Sscan(line, &clockID, &seconds, &nanoseconds); err == nil && (clockID == "boottime" || clockID == "7") {
			return time.Duration(seconds)*time.Second + time.Duration(nanoseconds), nil
		}
	}
	return 0, fmt.Errorf("timens_offsets (%q) has no line for boottime", offsets)
}
