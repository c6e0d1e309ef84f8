// Package supervisor runs a command for no longer than a lease lasts.
//
// Four processes take part, each in its own process group and the child of the one before:
//
//	supervisor --> reaper --> watchdog --> command
//
// With a controlling terminal, the command is in the supervisor's group instead: see callerGroup and witness.
//
// The supervisor is the caller of Run, which renews the lease, and sends deadlines and
// signals to the watchdog. The watchdog is another instance of the same executable, and
// the only one to enforce deadlines, so a killed or stopped supervisor looks like a lease
// that is not renewed. At no instant does the command run without it. The reaper resumes
// a stopped watchdog, and kills the command if the watchdog dies. On Linux, the kernel does
// both if all three are stopped or killed together: see resumeTimer and killPipe.
package supervisor

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/cinderholt/meridian/internal/platform/clock"
)

// ErrLeaseLost reports that the command was terminated, or never started,
// because its lease was lost or about to expire.
var ErrLeaseLost = errors.New("the lease was lost or could not be renewed in time")

// ErrNotStarted is an ErrLeaseLost after which no part of the command has run.
var ErrNotStarted = fmt.Errorf("%w before the command was started", ErrLeaseLost)

// StartError reports a command that could not be executed.
type StartError struct{ Message string }

func (e *StartError) Error() string { return e.Message }

// Lease is the right to run a command. A client's Grant implements it.
type Lease interface {
	// Remaining returns the time to the lease's deadline.
	Remaining() time.Duration
	// Context ends when the lease is lost.
	Context() context.Context
}

// Options describes a command and its lease.
type Options struct {
	// Arguments starts with the command's name, which is looked up in PATH.
	Arguments []string
	// Environment holds KEY=VALUE entries to add to this process's environment.
	Environment []string
	Lease       Lease
	// TTL is the full duration of Lease. The termination margins scale with it.
	TTL time.Duration
	// TTLChanges, if set, has later values of TTL.
	TTLChanges <-chan time.Duration
	// Signals are forwarded to the command and the descendants in its process group, until it has ended.
	// See NotifySignals.
	Signals <-chan os.Signal
	// ObserveSignal, if set, is called with each of Signals that Run has received.
	ObserveSignal func(os.Signal)
}

// wasInterruptIgnored is read before NotifySignals replaces the disposition of SIGINT.
var wasInterruptIgnored = signal.Ignored(unix.SIGINT)

// IsIgnoredByCommand reports whether a command inherits received as ignored. Such a
// signal is still forwarded, because the command may install a handler for it.
func IsIgnoredByCommand(received os.Signal) bool {
	return received == unix.SIGINT && wasInterruptIgnored
}

// NotifySignals catches the signals that a command should get in place of its
// supervisor. An ignored SIGHUP stays ignored, so that nohup covers the command.
// A write to a closed stdout or stderr then fails instead of ending the process.
func NotifySignals() <-chan os.Signal {
	signal.Notify(make(chan os.Signal, 1), unix.SIGPIPE) // The command would inherit signal.Ignore.
	caught := []os.Signal{unix.SIGINT, unix.SIGTERM, unix.SIGQUIT, unix.SIGUSR1, unix.SIGUSR2}
	if !signal.Ignored(unix.SIGHUP) {
		caught = append(caught, unix.SIGHUP)
	}
	signals := make(chan os.Signal, len(caught))
	signal.Notify(signals, caught...)
	return signals
}

// Run executes a command with this process's open files and terminal, and
// returns how it ended. When Run returns, with or without an error, the command and the
// descendants in its process group have ended and, on Linux, all others too.
//
// Run changes process-wide state, so the process must not start other children.
// The executable must call RunWatchdogIfRequested when it starts.
func Run(options Options) (ExitStatus, error) {
	if err := adoptOrphans(); err != nil {
		return ExitStatus{}, err
	}
	if options.ObserveSignal == nil {
		options.ObserveSignal = func(os.Signal) {}
	}
	inheritedChildren := listInheritedChildren()
	caller := findCallerGroup()
	witness := startWitness(caller)
	defer witness.stop()
	reaper := newChild(reaperName)
	reaper.Env = append(os.Environ(), options.Environment...)
	instructions, events, err := startConnectedChild(reaper)
	if err != nil {
		return ExitStatus{}, fmt.Errorf("start the reaper process: %w", err)
	}
	defer instructions.Close()
	defer events.Close()

	last := superviseWatchdog(options, reaper.Process, caller, &witness, instructions, receiveMessages[event](events))
	witness.stop()
	waitErr := reaper.Wait()
	switch {
	case last.Outcome == nil:
		if waitErr != nil || !canAdoptOrphans {
			killAndWait(last.Group, caller, inheritedChildren)
		}
		return ExitStatus{}, errors.Join(errors.New("the command was killed because its watchdog process ended"), waitErr)
	case last.Outcome.LeaseLost && last.Outcome.NotStarted:
		return ExitStatus{}, ErrNotStarted
	case last.Outcome.LeaseLost:
		return ExitStatus{}, ErrLeaseLost
	case last.Outcome.StartError != nil:
		return ExitStatus{}, last.Outcome.StartError
	}
	return last.Outcome.ExitStatus, nil
}

// superviseWatchdog sends deadlines and signals until the watchdog and the reaper end, and
// returns the last event. A failed write is ignored: either the lease is lost,
// or the watchdog has ended and events is about to close.
func superviseWatchdog(options Options, reaper *os.Process, caller callerGroup, witness *witness, instructions *os.File, events <-chan event) event {
	encoder := json.NewEncoder(instructions)
	current := instruction{TTL: options.TTL, CallerGroup: caller, IgnoreInterrupt: wasInterruptIgnored}
	extendDeadline := func() {
		now := clock.Now() // Read first, so that a pause can only make the deadline earlier.
		if deadline := now.Add(options.Lease.Remaining()); deadline > current.Deadline {
			current.Deadline = deadline
			_ = encoder.Encode(current)
		}
	}
	for _, argument := range options.Arguments {
		current.Arguments = append(current.Arguments, []byte(argument))
	}
	extendDeadline()
	current.Arguments = nil

	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	lost := options.Lease.Context().Done()
	var last event
	for {
		select {
		case <-ticker.C:
			_ = reaper.Signal(unix.SIGCONT)
			extendDeadline()
		case current.TTL = <-options.TTLChanges:
			extendDeadline()
			_ = encoder.Encode(current)
		case <-lost:
			lost = nil
			instructions.Close()
		case received := <-options.Signals:
			options.ObserveSignal(received)
			sent := received.(syscall.Signal)
			_ = encoder.Encode(instruction{Signal: sent, HasReachedCallerGroup: witness.hasReceived(sent)})
		case received, isOpen := <-events:
			if !isOpen {
				return last
			}
			if last = received; last.Outcome != nil {
				options.Signals = nil // The caller of Run gets those that follow the command.
			}
		}
	}
}
