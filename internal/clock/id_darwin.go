package clock

import "golang.org/x/sys/unix"

// On Darwin, CLOCK_MONOTONIC keeps counting while the system sleeps.
const clockID = unix.CLOCK_MONOTONIC
