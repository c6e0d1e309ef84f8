package supervisor

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// killWarningDelay is how long a process may survive SIGKILL without a warning.
const killWarningDelay = time.Second

// signalGroup sends a signal to group, and reports whether group has a member.
// Group 0 stands for a command that was not started.
func signalGroup(group int, sent syscall.Signal) (exists bool) {
	return group > 1 && !errors.Is(unix.Kill(-group, sent), unix.ESRCH)
}

// isGroupEmpty first reaps every child that has ended, because a zombie counts
// as a member of its group.
func isGroupEmpty(group int) bool {
	for {
		if processID, _ := unix.Wait4(-1, nil, unix.WNOHANG, nil); processID <= 0 {
			return !signalGroup(group, 0)
		}
	}
}

// killAndWait kills group and the adopted orphans, and returns once they are
// gone. It has no timeout: the lock must not be released while one of them runs.
func killAndWait(group int) {
	warning := time.AfterFunc(killWarningDelay, func() {
		fmt.Fprintf(os.Stderr, "meridian: process group %d has survived SIGKILL; waiting for it. "+
			"It may run as another user or be blocked in the kernel.\n", group)
	})
	defer warning.Stop()
	for delay := time.Millisecond; ; delay = min(2*delay, pollInterval) {
		signalGroup(group, unix.SIGKILL)
		// In this order: a member's children are adopted before it can be reaped.
		isEmpty := isGroupEmpty(group)
		if orphanCount := killOrphans(); isEmpty && orphanCount == 0 {
			return
		}
		time.Sleep(delay)
	}
}
