//go:build linux || darwin

package clock

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Now reads a monotonic clock that keeps counting during suspend. It costs a
// system call, so hot paths read it once per batch.
func Now() Instant {
	var reading unix.Timespec
	if err := unix.ClockGettime(clockID, &reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", clockID, err))
	}
	return Instant(reading.Nano())
}
