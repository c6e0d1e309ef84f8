package clock

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Now reads a monotonic clock that keeps counting during suspend. It costs a
// system call, so hot paths read it once per batch.
func Now() Instant {
	var reading unix.Timespec
	// A raw call, because an ordinary one can wake the runtime's monitor thread.
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic(fmt.Sprintf("clock_gettime(CLOCK_BOOTTIME): %v", errno))
	}
	return Instant(reading.Nano())
}
