package supervisor

import (
	"os"
	"os/signal"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// ExitStatus is how a command ended.
type ExitStatus struct {
	// ExitCode is the code that a shell would report.
	ExitCode int
	// Signal terminated the command, or is 0.
	Signal syscall.Signal
}

// GetSignalStatus returns the status of a process that received terminated.
func GetSignalStatus(received syscall.Signal) ExitStatus {
	return ExitStatus{ExitCode: 128 + int(received), Signal: received}
}

// PropagateInterrupt terminates this process with SIGINT if the command ended that
// way. After Ctrl-C, bash continues its script if its child exits with any code,
// 130 included. The call returns if this process started with SIGINT ignored.
func (s ExitStatus) PropagateInterrupt() {
	if s.Signal == unix.SIGINT && os.Getpid() != 1 { // The kernel does not let process 1 die of it.
		signal.Reset(unix.SIGINT)
		_ = unix.Kill(os.Getpid(), unix.SIGINT)
		time.Sleep(time.Second) // Another thread may handle the signal.
	}
}
