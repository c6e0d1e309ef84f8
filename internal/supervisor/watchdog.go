package supervisor

import (
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/internal/clock"
)

// pollInterval is how often deadlines are compared with the clock. A timer set
// for the deadline would fire late after a suspend, which Go's clock omits.
const pollInterval = 20 * time.Millisecond

// RunWatchdogIfRequested returns at once, unless Run started this process as a
// watchdog. Then it runs the command and exits.
func RunWatchdogIfRequested() {
	if len(os.Args) < 4 || os.Args[0] != watchdogName {
		return
	}
	runtime.LockOSThread() // The parent-death signal follows the thread that forked.
	NotifySignals()        // A service manager signals every process; the supervisor forwards its copy.
	instructions := receiveMessages[instruction](openInheritedPipe(os.Args[1]))
	w := watchdog{instructions: instructions, events: openInheritedPipe(os.Args[2])}
	result := w.runCommand(os.Args[3:])
	w.sendEvent(event{Outcome: &result})
	os.Exit(0)
}

func openInheritedPipe(argument string) *os.File {
	descriptor, err := strconv.Atoi(argument)
	if err != nil {
		panic(err)
	}
	unix.CloseOnExec(descriptor)
	return os.NewFile(uintptr(descriptor), "pipe")
}

type watchdog struct {
	instructions <-chan instruction
	events       *os.File
	// lease is the instruction with the latest deadline.
	lease instruction
	group int
}

// sendEvent ignores a failed write: a dead supervisor also ends w.instructions.
func (w *watchdog) sendEvent(message event) {
	message.Group = w.group
	_ = json.NewEncoder(w.events).Encode(message)
}

func (w *watchdog) runCommand(arguments []string) outcome {
	// A grant that follows a wait can arrive with little time left.
	for clock.Now() >= w.lease.getTerminationTime() {
		received, isOpen := <-w.instructions
		if !isOpen {
			return outcome{LeaseLost: true}
		}
		if received.Signal != 0 {
			return outcome{ExitCode: GetSignalExitCode(received.Signal)}
		}
		w.lease = received
	}

	if err := adoptOrphans(); err != nil {
		return outcome{StartError: &StartError{err.Error()}}
	}
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Foreground: w.lease.Foreground, Ctty: unix.Stdin}
	setParentDeathSignal(command.SysProcAttr)
	if err := command.Start(); err != nil {
		return outcome{StartError: &StartError{err.Error()}}
	}
	w.group = command.Process.Pid
	w.sendEvent(event{})
	defer killAndWait(w.group)

	exitCodes := make(chan int, 1)
	go func() { exitCodes <- w.waitForCommand() }()
	return w.enforceDeadlines(exitCodes)
}

// enforceDeadlines returns when the process group must be killed. SIGTERM is
// final: a later renewal does not postpone SIGKILL.
func (w *watchdog) enforceDeadlines(exitCodes <-chan int) outcome {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	isTerminating := false
	for {
		var forwarded syscall.Signal
		select {
		case exitCode := <-exitCodes:
			if !isTerminating {
				// After a suspend, the command may have run past its deadline.
				return outcome{ExitCode: exitCode, LeaseLost: clock.Now() >= w.lease.Deadline}
			}
		case received, isOpen := <-w.instructions:
			if !isOpen {
				return outcome{LeaseLost: true}
			}
			forwarded = received.Signal
			if forwarded == 0 && !isTerminating {
				w.lease = received
			}
		case <-ticker.C:
		}

		switch now := clock.Now(); {
		case now >= w.lease.getKillTime(), isTerminating && isGroupEmpty(w.group):
			return outcome{LeaseLost: true}
		case now >= w.lease.getTerminationTime() && !isTerminating:
			isTerminating = true
			signalGroup(w.group, unix.SIGTERM)
		}
		if forwarded != 0 {
			signalGroup(w.group, forwarded)
		}
	}
}

// waitForCommand reaps children, adopted ones included, until the command ends.
// It reports the command's job control stops.
func (w *watchdog) waitForCommand() (exitCode int) {
	for {
		var status unix.WaitStatus
		switch processID, err := unix.Wait4(-1, &status, unix.WUNTRACED, nil); {
		case errors.Is(err, unix.ECHILD):
			return 0 // isGroupEmpty reaped the command, so the outcome is already decided.
		case processID != w.group:
		case status.Exited():
			return status.ExitStatus()
		case status.Signaled():
			return GetSignalExitCode(status.Signal())
		case status.Stopped() && status.StopSignal() != unix.SIGSTOP:
			w.sendEvent(event{StopSignal: status.StopSignal()})
		}
	}
}
