package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cinderholt/meridian/client"
)

// Exit codes. They avoid the low values that supervised commands commonly use,
// and follow sysexits(3), timeout(1) and the shell where those have a code.
const (
	exitFailure           = 1
	exitUsage             = 64
	exitNotHeld           = 65
	exitNotFound          = 66
	exitUnavailable       = 69
	exitResourceExhausted = 71
	exitConflict          = 73
	exitLocked            = 75
	exitLockLost          = 76
	exitPermissionDenied  = 77
	exitTimeout           = 124
	exitCannotExecute     = 126
	exitCommandNotFound   = 127
)

// exitError selects an exit code. With a nil cause nothing is printed.
type exitError struct {
	code  int
	cause error
}

func (e *exitError) Error() string {
	if e.cause == nil {
		return ""
	}
	return e.cause.Error()
}

func newUsageError(format string, arguments ...any) error {
	return &exitError{exitUsage, fmt.Errorf(format, arguments...)}
}

// errorClasses gives the exit code and corrective action of each client error.
var errorClasses = []struct {
	sentinel error
	code     int
	action   string
}{
	{client.ErrInvalidArgument, exitUsage, ""},
	{client.ErrNotHeld, exitNotHeld, ""},
	{client.ErrAlreadyExists, exitConflict, ""},
	{client.ErrFailedPrecondition, exitConflict, "`meridian status` shows the current state."},
	{client.ErrNotFound, exitNotFound, "`meridian status` lists the regions, groups and namespaces. `meridian namespace create` adds a namespace."},
	{client.ErrLocked, exitLocked, "Omit --try to wait. `meridian status NAMESPACE/NAME` shows the holder."},
	{client.ErrLockLost, exitLockLost, "Another process may hold the lock now. Check for incomplete work, and check `meridian status`."},
	{client.ErrPermissionDenied, exitPermissionDenied, "Use another certificate, or add an access rule for this identity to the servers' configuration."},
	{client.ErrResourceExhausted, exitResourceExhausted, "Retry later, or reduce the load."},
	{client.ErrUnavailable, exitUnavailable, "`meridian status` shows what is unreachable. Retry once it has recovered or failed over."},
	{context.DeadlineExceeded, exitTimeout, "Raise --timeout, or look for the cause with `meridian status [NAMESPACE/NAME]`."},
}

func classifyError(err error) (code int, action string) {
	if explicit, ok := errors.AsType[*exitError](err); ok {
		return explicit.code, ""
	}
	for _, class := range errorClasses {
		if errors.Is(err, class.sentinel) {
			return class.code, class.action
		}
	}
	return exitFailure, ""
}

// reportError prints err with its corrective action and returns its exit code.
func reportError(output io.Writer, err error) int {
	if err == nil {
		return 0
	}
	if exit, ok := errors.AsType[*commandExit](err); ok {
		exit.PropagateInterrupt()
		return exit.ExitCode
	}
	code, action := classifyError(err)
	if message := err.Error(); message != "" {
		printDiagnostic(output, "%s\n%s", message, action)
	}
	return code
}

// printDiagnostic prints a message that may quote users' or servers' text.
func printDiagnostic(output io.Writer, format string, arguments ...any) {
	message := strings.ReplaceAll(fmt.Sprintf(format, arguments...), "\t", "  ")
	for line := range strings.Lines("meridian: " + message) {
		fmt.Fprintln(output, escapeText(strings.TrimSuffix(line, "\n")))
	}
}
