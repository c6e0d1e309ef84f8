package supervisor

import (
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// stopDeliveryDelay allows for a stop signal being handled by another thread. Waiting
// for SIGCONT instead would block forever in an orphaned process group, for
// which the kernel discards that signal.
const stopDeliveryDelay = 100 * time.Millisecond

// terminal gives the command, which is in its own process group, the job control
// that it would have in the supervisor's group.
type terminal struct {
	// descriptor is -1 without a controlling terminal. Every call on it then fails.
	descriptor int
	// hasPassedForeground says that the command's group got the foreground when it last started or continued.
	hasPassedForeground bool
}

func openTerminal() *terminal {
	descriptor, err := unix.Open("/dev/tty", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		descriptor = -1
	}
	return &terminal{descriptor: descriptor}
}

// close takes the foreground back from a process group that has ended.
func (t *terminal) close() {
	if group, err := getForegroundGroup(t.descriptor); err == nil && group > 1 && !signalGroup(group, 0) {
		t.setForegroundGroup(unix.Getpgrp())
	}
	_ = unix.Close(t.descriptor)
}

// isInteractive reports whether the command should start in the foreground. In a
// pipeline another process may need the terminal, so the command gets it only on
// its first access.
func (t *terminal) isInteractive() bool {
	return isForeground(t.descriptor) && isForeground(unix.Stdin) && isForeground(unix.Stdout)
}

// handleStop returns when group, which stopSignal has stopped, should continue.
// Unless group only needs the foreground, the supervisor's job stops too, so that
// the shell regains the terminal, or an outer supervisor passes the foreground on.
func (t *terminal) handleStop(group int, stopSignal syscall.Signal) {
	if t.descriptor < 0 {
		return
	}
	if stopSignal == unix.SIGTSTP || !isForeground(t.descriptor) {
		if stopSignal == unix.SIGTTOU {
			stopSignal = unix.SIGTTIN // setForegroundGroup leaves SIGTTOU ignored.
		}
		_ = unix.Kill(0, stopSignal)
		time.Sleep(stopDeliveryDelay)
	}
	if t.hasPassedForeground = isForeground(t.descriptor); t.hasPassedForeground {
		t.setForegroundGroup(group)
	}
}

// relayInterrupt sends a signal that group got to the supervisor's own group, which
// includes a calling script, if the terminal can have been its source. A nested
// supervisor relays to group while its own command has the foreground.
func (t *terminal) relayInterrupt(group int, interrupt syscall.Signal) (isSent bool) {
	foreground, err := getForegroundGroup(t.descriptor)
	return err == nil && (foreground == group || t.hasPassedForeground) && unix.Kill(0, interrupt) == nil
}

func (t *terminal) setForegroundGroup(group int) {
	signal.Ignore(unix.SIGTTOU) // Sent to a background process that makes this call.
	_ = unix.IoctlSetPointerInt(t.descriptor, unix.TIOCSPGRP, group)
}

func getForegroundGroup(descriptor int) (int, error) {
	return unix.IoctlGetInt(descriptor, unix.TIOCGPGRP)
}

func isForeground(descriptor int) bool {
	group, err := getForegroundGroup(descriptor)
	return err == nil && group == unix.Getpgrp()
}
