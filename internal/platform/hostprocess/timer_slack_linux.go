package hostprocess

// Go's monitor thread sleeps for 20 µs at a time after each log write. That was half of a server's context switches, and
// up to a sixth of its CPU time. Linux prolongs each sleep by the thread's timer slack (journal/timer-slack.md).

import (
	"os"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	monitorTimerSlack = time.Millisecond
	// An idle thread sleeps for 3 µs before it steals a goroutine, and Go wakes no other thread meanwhile.
	workerTimerSlack = time.Nanosecond
	// restartVariable marks the program that SlowMonitorThread has started. It has the process's earlier name, which may be empty.
	restartVariable = "_MERIDIAN_TIMER_SLACK"
	processNamePath = "/proc/self/comm"
)

// SlowMonitorThread executes this program again in the same process, because only privileged processes can set
// the slack of another thread, and the monitor thread starts before any Go code. After a failure it changes nothing.
// The caller must be an init function, since only the main thread has the parent's death signal.
func SlowMonitorThread() {
	defer ResetTimerSlack()
	if name, isRestarted := os.LookupEnv(restartVariable); isRestarted {
		_ = os.WriteFile(processNamePath, []byte(name), 0) // The restart has named the process after the target of a symbolic link.
	} else if path, err := os.Executable(); err == nil && setTimerSlack(monitorTimerSlack) {
		name, _ := os.ReadFile(processNamePath)
		_ = syscall.Exec(path, os.Args, append(os.Environ(), restartVariable+"="+strings.TrimSpace(string(name)))) //nolint:gosec // It is this program.
	}
}

// ResetTimerSlack applies to the calling thread and to those that it starts. A thread can inherit
// the monitor thread's slack at any time, so a server calls it periodically.
func ResetTimerSlack() { setTimerSlack(workerTimerSlack) }

func setTimerSlack(slack time.Duration) (isSet bool) {
	// An ordinary system call would wake the monitor thread.
	_, _, errno := unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0)
	return errno == 0
}
