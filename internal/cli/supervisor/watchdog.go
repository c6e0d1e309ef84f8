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

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// pollInterval is how often deadlines are compared with the clock. A timer set
// for the deadline would fire late after a suspend, which Go's clock omits.
const pollInterval = 20 * time.Millisecond

// RunWatchdogIfRequested returns at once, unless Run started this process as a
// watchdog or as its observer. Then it does that job and exits.
func RunWatchdogIfRequested() {
	runObserverIfRequested()
	if len(os.Args) < 4 || os.Args[0] != watchdogName {
		return
	}
	runtime.LockOSThread() // The parent-death signal follows the thread that forked.
	NotifySignals()        // A service manager signals every process; the supervisor forwards its copy.
	instructions := receiveMessages[instruction](openInheritedPipe(os.Args[1]))
	w := watchdog{instructions: instructions, events: openInheritedPipe(os.Args[2]), forwarded: map[syscall.Signal]bool{}}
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
	lease       instruction
	group       int
	resumeTimer resumeTimer
	observer    interruptObserver
	// forwarded has the signals that were sent to group, and that observer has yet to report.
	forwarded map[syscall.Signal]bool
	// wasInterrupted says that group is known to have received SIGINT.
	wasInterrupted bool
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
			return outcome{ExitStatus: GetSignalStatus(received.Signal)}
		}
		w.lease = received
	}

	var timerErr error
	w.resumeTimer, timerErr = createResumeTimer()
	if err := errors.Join(timerErr, adoptOrphans(), prepareScanner()); err != nil {
		return outcome{StartError: &StartError{err.Error()}}
	}
	w.resumeTimer.setExpiry(w.lease.getTerminationTime())
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Foreground: w.lease.Foreground, Ctty: unix.Stdin}
	setParentDeathSignal(command.SysProcAttr)
	if err := command.Start(); err != nil {
		return outcome{StartError: &StartError{err.Error()}}
	}
	w.group = command.Process.Pid
	defer killAndWait(w.group, true)
	if err := killDescendantsOnExit(w.group); err != nil {
		return outcome{StartError: &StartError{err.Error()}}
	}
	w.sendEvent(event{})
	if w.lease.HasTerminal {
		w.observer = startInterruptObserver(w.group)
	}

	statuses := make(chan ExitStatus, 1)
	go func() { statuses <- w.waitForCommand() }()
	return w.enforceDeadlines(statuses)
}

// enforceDeadlines returns when the process group must be killed. SIGTERM is
// final: a later renewal does not postpone SIGKILL.
func (w *watchdog) enforceDeadlines(statuses <-chan ExitStatus) outcome {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	isTerminating, interrupts := false, w.observer.signals
	// result is set once the command has ended, and waits for the observer's last reports.
	var result *outcome
	for result == nil || interrupts != nil {
		var forwarded syscall.Signal
		select {
		case status := <-statuses:
			w.observer.stop()
			if !isTerminating {
				// After a suspend, the command may have run past its deadline.
				result = &outcome{ExitStatus: status, LeaseLost: clock.Now() >= w.lease.Deadline}
			}
		case received, isOpen := <-interrupts:
			if isOpen {
				w.reportInterrupt(received)
			} else {
				interrupts = nil
			}
		case received, isOpen := <-w.instructions:
			if !isOpen {
				return outcome{LeaseLost: true}
			}
			forwarded = received.Signal
			if forwarded == 0 && !isTerminating {
				w.lease = received
				w.resumeTimer.setExpiry(w.lease.getTerminationTime())
			}
		case <-ticker.C:
			if result != nil {
				signalGroup(w.group, unix.SIGCONT) // A stopped observer would never finish.
			}
		}

		switch now := clock.Now(); {
		case now >= w.lease.getKillTime(), isTerminating && isGroupEmpty(w.group):
			return outcome{LeaseLost: true}
		case now >= w.lease.getTerminationTime() && !isTerminating:
			isTerminating = true
			w.resumeTimer.setExpiry(w.lease.getKillTime())
			signalGroup(w.group, unix.SIGTERM)
		}
		if forwarded != 0 {
			w.forwarded[forwarded] = true
			signalGroup(w.group, forwarded)
		}
	}
	if result.Signal == unix.SIGINT && !w.wasInterrupted {
		w.reportInterrupt(unix.SIGINT) // It may have come before the observer was ready.
	}
	return *result
}

// reportInterrupt tells the supervisor of a signal to the group, unless it came from there.
func (w *watchdog) reportInterrupt(received syscall.Signal) {
	if !w.forwarded[received] {
		w.sendEvent(event{Interrupt: received})
	}
	delete(w.forwarded, received)
	w.wasInterrupted = w.wasInterrupted || received == unix.SIGINT
}

// waitForCommand reaps children, adopted ones included, until the command ends.
// It reports the command's job control stops.
func (w *watchdog) waitForCommand() ExitStatus {
	for {
		var status unix.WaitStatus
		switch processID, err := unix.Wait4(-1, &status, unix.WUNTRACED, nil); {
		case errors.Is(err, unix.ECHILD):
			return ExitStatus{} // isGroupEmpty reaped the command, so the outcome is already decided.
		case processID != w.group:
		case status.Exited():
			return ExitStatus{ExitCode: status.ExitStatus()}
		case status.Signaled():
			return GetSignalStatus(status.Signal())
		case status.Stopped() && status.StopSignal() != unix.SIGSTOP:
			w.sendEvent(event{StopSignal: status.StopSignal()})
		}
	}
}
