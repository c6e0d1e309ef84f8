package supervisor

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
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

// reapChildren reaps every child that has ended, and reports whether one is left.
func reapChildren() (hasChildren bool) {
	for {
		if processID, err := unix.Wait4(-1, nil, unix.WNOHANG, nil); processID <= 0 {
			return !errors.Is(err, unix.ECHILD)
		}
	}
}

// killAndWait kills group and every other descendant of this process, except the trees of
// inheritedChildren. It returns once they are gone, and has no timeout: the lock must not be
// released while one of them runs. caller is needed only where orphans cannot be adopted.
func killAndWait(group int, caller callerGroup, inheritedChildren []int) {
	groupExists := true
	repeatKill(func() bool {
		// Orphans are adopted, so a process without children has no descendants.
		hasDescendants := reapChildren()
		// An empty group gets no further signal, because another process can reuse its ID.
		groupExists = groupExists && signalGroup(group, unix.SIGKILL)
		if hasDescendants && len(inheritedChildren) > 0 {
			hasDescendants = killDescendantsExcept(inheritedChildren)
		} else if hasDescendants {
			killDescendants()
		}
		if !canAdoptOrphans && caller.signalCommandMembers(unix.SIGKILL) {
			hasDescendants = true
		}
		return hasDescendants || groupExists
	}, printKillWarning)
}

// repeatKill calls kill until it finds no process. It starts warn once the sleeps between the calls
// total killWarningDelay. The calls' own time does not count, because a scan of a busy host can exceed that.
func repeatKill(kill func() (hasFoundProcess bool), warn func()) {
	var slept time.Duration
	hasWarned := false
	for delay := time.Millisecond; kill(); delay = min(2*delay, pollInterval) {
		if slept >= killWarningDelay && !hasWarned {
			hasWarned = true
			go warn() // A full pipe must not block the next call.
		}
		time.Sleep(delay)
		slept += delay
	}
}

func printKillWarning() {
	signal.Ignore(unix.SIGTTOU) // With stty tostop, the write would stop this process.
	fmt.Fprintln(os.Stderr, "meridian: a process of the command has survived SIGKILL; waiting for it. "+
		"It may run as another user or be blocked in the kernel.")
}
