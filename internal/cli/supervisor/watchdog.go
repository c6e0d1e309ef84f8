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
// watchdog, reaper, launcher, pipe holder or witness. Then it does that job and exits.
func RunWatchdogIfRequested() {
	runReaperIfRequested()
	runLauncherIfRequested()
	runPipeHolderIfRequested()
	runWitnessIfRequested()
	if len(os.Args) != 3 || os.Args[0] != watchdogName {
		return
	}
	runtime.LockOSThread() // The parent-death signal follows the thread that forked.
	NotifySignals()        // A service manager signals every process; the supervisor forwards its copy.
	instructions := receiveMessages[instruction](openInheritedPipe(os.Args[1]))
	w := watchdog{instructions: instructions, events: openInheritedPipe(os.Args[2])}
	result := w.runCommand()
	result.NotStarted = w.group == 0 || w.launcher.isWaiting()
	w.sendEvent(event{Outcome: &result})
	os.Exit(0)
}

type watchdog struct {
	instructions <-chan instruction
	events       *os.File
	// lease is the instruction with the latest deadline.
	lease instruction
	// group is the command's process ID. No such group exists while the command is in caller.
	group       int
	resumeTimer resumeTimer
	launcher    launcher
	caller      callerGroup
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
	w.caller = w.lease.CallerGroup
	if w.launcher, err = startLauncher(arguments, w.caller); err != nil {
		return outcome{StartError: &StartError{err.Error()}}
	}
	w.group = w.launcher.processID
	defer killAndWait(w.group, w.caller, nil)
	killRegistered, err := killDescendantsOnExit(w.group)
	if err != nil {
		return outcome{StartError: &StartError{err.Error()}}
	}
	// This precedes the scan of killAndWait, which needs descriptors, and competes with the command for the CPU.
	defer killRegistered()
	w.sendEvent(event{})

	statuses := make(chan ExitStatus, 1)
	go func() { statuses <- w.waitForCommand() }()
	return w.enforceDeadlines(statuses)
}

// enforceDeadlines returns when the command's processes must be killed. SIGTERM is
// final: a later renewal does not postpone SIGKILL.
func (w *watchdog) enforceDeadlines(statuses <-chan ExitStatus) outcome {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	isTerminating := false
	// result is set once the command has ended, and waits for the last report of the launcher.
	var result *outcome
	for result == nil || w.launcher.reports != nil {
		var forwarded instruction
		select {
		case status := <-statuses:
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
		case received, isOpen := <-w.instructions:
			if !isOpen {
				return outcome{LeaseLost: true}
			}
			if received.Signal != 0 {
				forwarded = received
			} else if !isTerminating {
				w.lease = received
				w.resumeTimer.setExpiry(w.lease.getTerminationTime())
			}
		case <-ticker.C:
		}

		switch now := clock.Now(); {
		case now >= w.lease.getKillTime(), isTerminating && w.hasCommandEnded():
			return outcome{LeaseLost: true}
		case now >= w.lease.getTerminationTime() && !isTerminating:
			isTerminating = true
			w.resumeTimer.setExpiry(w.lease.getKillTime())
			w.signalCommand(unix.SIGTERM)
		case isTerminating || !w.launcher.isWaiting():
		case forwarded.Signal != 0 && !signal.Ignored(forwarded.Signal):
			return outcome{ExitStatus: GetSignalStatus(forwarded.Signal)}
		case w.launcher.isReady:
			w.launcher.executeCommand()
		}
		if forwarded.HasReachedCallerGroup {
			signalGroup(w.group, forwarded.Signal) // The command may have left the caller's group, as timeout(1) does.
		} else if forwarded.Signal != 0 {
			w.signalCommand(forwarded.Signal)
		}
	}
	return *result
}

// signalCommand sends a signal to the command's processes in its own group and in the caller's, and reports whether there is one.
func (w *watchdog) signalCommand(sent syscall.Signal) (exists bool) {
	hasOwnGroup := signalGroup(w.group, sent)
	return w.caller.signalCommandMembers(sent) || hasOwnGroup
}

// hasCommandEnded first reaps children, because a zombie counts as a member of its group.
func (w *watchdog) hasCommandEnded() bool {
	reapChildren()
	return !w.signalCommand(0)
}

// waitForCommand reaps children, adopted ones included, until the command ends.
func (w *watchdog) waitForCommand() ExitStatus {
	for {
		var status unix.WaitStatus
		switch processID, err := unix.Wait4(-1, &status, 0, nil); {
		case errors.Is(err, unix.ECHILD):
			return ExitStatus{} // hasCommandEnded reaped the command, so the outcome is already decided.
		case processID != w.group:
		case status.Exited():
			return ExitStatus{ExitCode: status.ExitStatus()}
		case status.Signaled():
			return GetSignalStatus(status.Signal())
		}
	}
}
