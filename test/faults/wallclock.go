package main

const (
	clockReading = "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
	// clockJump adds 0 to 4,095 s to the wall reading: a hash of the process's
	// start time and of the monotonic time in units of about 2 s. The clock jumps
	// in both directions, but never to before a certificate became valid.
	clockJump = "\tsec += int64(uint64(mono>>31+startNano) * 0x9e3779b97f4a7c15 >> 52)\n"
)

// wallClockPatch makes the wall reading of time.Now jump. The machine's clock is not changed.
var wallClockPatch = sourcePatch{packagePath: "time", fileName: "time.go", original: clockReading, replacement: clockReading + clockJump}
