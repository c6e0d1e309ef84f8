package clock

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Now reads a monotonic clock that keeps counting during suspend. On Darwin that is
// CLOCK_MONOTONIC_RAW; CLOCK_MONOTONIC is derived from the wall clock, and can step back.
func Now() Instant {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(CLOCK_MONOTONIC_RAW): %v", err))
	}
	return Instant(reading.Nano())
}
