package supervisor

import (
	"encoding/json"
	"errors"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// pollInterval is how often deadlines are compared with the clock. A timer set
// for the deadline would fire late after a suspend, which Go's clock omits.
const pollInterval = 20 * time.Millisecond

// RunWatchdogIfRequested returns at once, unless Run started this process as a
// watchdog, reaper, launcher, observer or pipe holder. Then it does that job and exits.
func RunWatchdogIfRequested() {
	runReaperIfRequested()
	runLauncherIfRequested()
	runObserverIfRequested()
	runPipeHolderIfRequested()
	if len(os.Args) != 3 || os.Args[0] != watchdogName {
		return
	}
	runtime.LockOSThread() // The parent-death signal follows the thread that forked.
	NotifySignals()        // A service manager signals every process; the supervisor forwards its copy.
	instructions := receiveMessages[instruction](openInheritedPipe(os.Args[1]))
	w := watchdog{instructions: instructions, events: openInheritedPipe(os.Args[2]), forwarded: map[syscall.Signal]bool{}}
	result := w.runCommand()
	result.NotStarted = w.group == 0 || w.launcher.isWaiting()
	w.sendEvent(event{Outcome: &result})
	os.Exit(0)
}

type watchdog struct {
	instructions <-chan instruction
	events       *os.File
	// lease is the instruction with the latest deadline.
	lease       instruction
	group       int
	resumeTimer resumeTimer
	launcher    launcher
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

func (w *watchdog) runCommand() outcome {
	var arguments []string
	// A grant that follows a wait can arrive with little time left.
	for clock.Now() >= w.lease.getTerminationTime() {
		received, isOpen := <-w.instructions
		if !isOpen {
			return outcome{LeaseLost: true}
		}
		if signal.Ignored(received.Signal) {
			continue
		}
		if received.Signal != 0 {
			return outcome{ExitStatus: GetSignalStatus(received.Signal)}
		}
		if received.IgnoreInterrupt {
			signal.Ignore(unix.SIGINT) // The launcher inherits it, and then the command.
		}
		w.lease = received
		for _, argument := range received.Arguments {
			arguments = append(arguments, string(argument))
		}
	}

	var timerErr error
	w.resumeTimer, timerErr = createResumeTimer()
	if err := errors.Join(timerErr, adoptOrphans(), prepareScanner()); err != nil {
		return outcome{StartError: &StartError{err.Error()}}
	}
	w.resumeTimer.setExpiry(w.lease.getTerminationTime())
	var err error
	if w.launcher, err = startLauncher(arguments, w.lease.Foreground); err != nil {
		return outcome{StartError: &StartError{err.Error()}}
	}
	w.group = w.launcher.processID
	defer killAndWait(w.group, nil)
	killRegistered, err := killDescendantsOnExit(w.group)
	if err != nil {
		return outcome{StartError: &StartError{err.Error()}}
	}
	// This precedes the scan of killAndWait, which needs descriptors, and competes with the command for the CPU.
	defer killRegistered()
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
	isTerminating, wasObserved := false, false
	// result is set once the command has ended, and waits for the last reports of its group.
	var result *outcome
	for result == nil || w.observer.signals != nil || w.launcher.reports != nil {
		var forwarded syscall.Signal
		select {
		case status := <-statuses:
			wasObserved = w.observer.isReady && !w.launcher.isWaiting()
			w.observer.stop()
			if !isTerminating {
				// After a suspend, the command may have run past its deadline.
				result = &outcome{ExitStatus: status, LeaseLost: clock.Now() >= w.lease.Deadline}
			}
		case failure, isOpen := <-w.launcher.reports:
			if failure != "" {
				return outcome{StartError: &StartError{failure}}
			}
			if w.launcher.isReady = isOpen; !isOpen {
				w.launcher.reports = nil
			}
		case received, isOpen := <-w.observer.signals:
			if w.observer.isReady = isOpen; !isOpen {
				w.observer.signals = nil
			} else if received != 0 {
				w.reportInterrupt(received)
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
		case isTerminating || !w.launcher.isWaiting():
		case forwarded != 0 && forwarded != unix.SIGCONT && !signal.Ignored(forwarded):
			return outcome{ExitStatus: GetSignalStatus(forwarded)}
		case w.launcher.isReady && (w.observer.isReady || w.observer.signals == nil):
			w.launcher.executeCommand()
		}
		if forwarded != 0 {
			w.forwarded[forwarded] = true
			signalGroup(w.group, forwarded)
		}
	}
	if result.Signal == unix.SIGINT && !w.wasInterrupted && !wasObserved {
		w.reportInterrupt(unix.SIGINT) // The whole group may have got it.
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
