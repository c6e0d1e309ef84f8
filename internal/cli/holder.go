package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/cinderholt/meridian/client"
	"github.com/cinderholt/meridian/internal/cli/supervisor"
	"github.com/cinderholt/meridian/internal/protocol"
)

const releaseTimeout = 5 * time.Second

// lockHolder is what `lock` and `elect` share: it acquires locks and runs a
// command under them.
type lockHolder struct {
	ttl                 time.Duration
	label               string
	try                 bool
	waitForAvailability bool
	// stopTimeout is the time that another process needs to stop its work, if there is no command.
	stopTimeout time.Duration

	paths       []string
	commandLine []string
	signals     <-chan os.Signal
	// isTerminating is set once a signal has asked this process to end.
	isTerminating bool
}

// commandExit makes this process end as its command did, without a message.
type commandExit struct{ supervisor.ExitStatus }

func (e *commandExit) Error() string { return fmt.Sprintf("exit code %d", e.ExitCode) }

func (h *lockHolder) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.DurationVar(&h.ttl, "ttl", client.DefaultTTL, "how long the lock outlives its last renewal")
	flags.StringVar(&h.label, "label", "", "name of this session, shown to operators (default HOST:PID)")
	flags.BoolVar(&h.try, "try", false, "fail at once if the lock is taken")
	flags.BoolVar(&h.waitForAvailability, waitForAvailabilityFlag, false, "wait for an unreachable or overloaded gateway or owner instead of failing")
}

// cutCommandLine returns the arguments before "--". It checks the command that
// follows, so that a mistyped one does not wait for the lock.
func (h *lockHolder) cutCommandLine(command *cobra.Command, args []string) ([]string, error) {
	index := command.ArgsLenAtDash()
	if index < 0 {
		return args, nil
	}
	if h.commandLine = args[index:]; len(h.commandLine) == 0 {
		return nil, errors.New(`a COMMAND must follow "--"`)
	}
	switch _, err := exec.LookPath(h.commandLine[0]); {
	case errors.Is(err, exec.ErrNotFound), errors.Is(err, fs.ErrNotExist):
		return nil, &exitError{exitCommandNotFound, err}
	case err != nil:
		return nil, &exitError{exitCannotExecute, err}
	}
	return args[:index], nil
}

// holdLocks calls run, which must release its grant. With --wait-for-availability, it acquires
// the locks again if they are lost before the command starts.
func (h *lockHolder) holdLocks(ctx context.Context, call *invocation, run func(*client.Grant) error, options ...client.CallOption) error {
	for {
		grant, err := h.acquireLocks(ctx, call, options...)
		if err != nil {
			return err
		}
		err = run(grant)
		// bash continues its script after Ctrl-C unless this process dies of it, also once the command has ended.
		if _, hasExitCode := errors.AsType[*commandExit](err); len(h.commandLine) > 0 && (err == nil || hasExitCode) && h.hasPendingInterrupt() {
			return &commandExit{supervisor.GetSignalStatus(syscall.SIGINT)}
		}
		if getStartFailureCode(err) != exitLockLost || !h.waitForAvailability || h.isTerminating {
			return err
		}
		printDiagnostic(call.stderr, "acquiring again: %v", err)
	}
}

// acquireLocks waits for h.paths until ctx ends or a signal arrives. Signals stay
// caught from here on, so that none can end the process before it releases.
func (h *lockHolder) acquireLocks(ctx context.Context, call *invocation, options ...client.CallOption) (*client.Grant, error) {
	if h.label == "" {
		host, _ := os.Hostname() // The process ID alone is still a usable label.
		h.label = fmt.Sprintf("%.100s:%d", host, os.Getpid())
	}
	sessionOptions := []client.SessionOption{client.WithTTL(h.ttl), client.WithLabel(h.label)}
	if len(h.commandLine) == 0 && h.stopTimeout == 0 {
		// Otherwise the exit of this process would not prove that the work has stopped.
		sessionOptions = append(sessionOptions, client.WithReleaseOnExit())
	}
	session, err := call.NewSession(sessionOptions...)
	if err != nil {
		return nil, err
	}
	if h.waitForAvailability {
		options = append(options, client.WithWaitForAvailability())
	}
	acquire := session.AcquireAll
	if h.try {
		acquire = session.TryAcquireAll
	}

	if h.signals == nil {
		h.signals = supervisor.NotifySignals()
	}
	var grant *client.Grant
	done := make(chan struct{})
	go func() {
		defer close(done)
		grant, err = acquire(ctx, h.paths, options...)
	}()
	for {
		select {
		case received := <-h.signals:
			if len(h.commandLine) == 0 || !supervisor.IsIgnoredByCommand(received) {
				// Closing the client cancels the acquisition, or releases its grant.
				return nil, &commandExit{supervisor.GetSignalStatus(received.(syscall.Signal))}
			}
		case <-done:
			if err != nil {
				return nil, fmt.Errorf("acquire %s: %w", h.formatPaths(), err)
			}
			return grant, nil
		}
	}
}

// hasPendingInterrupt discards the signals that have arrived, and reports whether one was a SIGINT that the caller does not ignore.
func (h *lockHolder) hasPendingInterrupt() bool {
	for len(h.signals) > 0 {
		if received := <-h.signals; received == syscall.SIGINT && !supervisor.IsIgnoredByCommand(received) {
			return true
		}
	}
	return false
}

func (h *lockHolder) formatPaths() string { return strings.Join(h.paths, ", ") }

func (h *lockHolder) observeSignal(received os.Signal) {
	if supervisor.IsIgnoredByCommand(received) {
		return
	}
	h.isTerminating = h.isTerminating || received != syscall.SIGUSR1 && received != syscall.SIGUSR2
}

// getStartFailureCode returns the exit code for a result of runCommand if the command was not started, or else 0.
func getStartFailureCode(err error) int {
	if failure, ok := errors.AsType[*exitError](err); ok {
		return failure.code
	}
	return 0
}

// runCommand returns once the command and its descendants are gone. It returns an *exitError only if the command was not started.
func (h *lockHolder) runCommand(call *invocation, grant *client.Grant) error {
	ttl, ttlChanges := min(h.ttl, protocol.MaxValidity), make(chan time.Duration)
	namespace, _, _ := strings.Cut(h.paths[0], "/")
	held := heldGrant{grant, namespace}
	initialTTL := readInitialTTL(call, held, ttl)
	go watchEffectiveTTL(grant.Context(), call, held, ttl, initialTTL, ttlChanges)
	environment := []string{"MERIDIAN_TOKEN=" + strconv.FormatInt(grant.Token(), 10), "MERIDIAN_LOCK=" + strings.Join(h.paths, "\n")}
	if grant.Permits() != 0 {
		environment = append(environment, "MERIDIAN_SLOT="+strconv.Itoa(grant.Slot()), "MERIDIAN_PERMITS="+strconv.Itoa(grant.Permits()))
	}
	status, err := supervisor.Run(supervisor.Options{
		Arguments:     h.commandLine,
		Environment:   environment,
		Lease:         grant,
		TTL:           initialTTL,
		TTLChanges:    ttlChanges,
		Signals:       h.signals,
		ObserveSignal: h.observeSignal,
	})
	if _, isStartError := errors.AsType[*supervisor.StartError](err); isStartError {
		return &exitError{exitCannotExecute, err}
	}
	if errors.Is(err, supervisor.ErrLeaseLost) {
		cause := context.Cause(grant.Context())
		if cause == nil {
			cause = fmt.Errorf("%w: the session was not renewed in time", client.ErrLockLost)
		}
		if errors.Is(err, supervisor.ErrNotStarted) {
			return &exitError{exitLockLost, fmt.Errorf("%s: %w; the command was not started", h.formatPaths(), cause)}
		}
		return fmt.Errorf("%s: %w; the command was terminated", h.formatPaths(), cause)
	}
	if status.ExitCode != 0 {
		return &commandExit{status}
	}
	return err
}

// releaseLocks only warns about a failure: the work is done, and an unreleased
// lock expires.
func (h *lockHolder) releaseLocks(call *invocation, release func(context.Context) error) {
	ctx, cancel := context.WithTimeout(context.Background(), releaseTimeout)
	defer cancel()
	if err := release(ctx); err != nil && !errors.Is(err, client.ErrLockLost) {
		printDiagnostic(call.stderr, "the release of %s was not confirmed, so it may be held until the session expires: %v", h.formatPaths(), err)
	}
}
