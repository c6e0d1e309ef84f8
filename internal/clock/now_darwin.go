package clock

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Now reads a monotonic clock that keeps counting during suspend, as
// CLOCK_MONOTONIC does on Darwin.
func Now() Instant {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(CLOCK_MONOTONIC): %v", err))
	}
	return Instant(reading.Nano())
}
