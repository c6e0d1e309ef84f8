package devcluster

import (
	"os/exec"
	"runtime"
	"syscall"
	"time"
)

// process is a child process.
type process struct {
	command *exec.Cmd
	// exited is closed once the process is reaped. command.ProcessState is then set.
	exited chan struct{}
}

// startProcess starts command from a thread of its own, which lives as long as
// the child does: the child inherits that thread's CPU affinity, and the kernel
// sends the parent-death signal when that thread ends.
func startProcess(command *exec.Cmd, cpus []int) (*process, error) {
	child := &process{command: command, exited: make(chan struct{})}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // Never unlocked, so that a pinned thread is discarded.
		err := prepareProcess(command, cpus)
		if err == nil {
			err = command.Start()
		}
		started <- err
		if err == nil {
			_ = command.Wait() // The outcome is in command.ProcessState.
			close(child.exited)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return child, nil
}

// isAlive is false for a nil process.
func (p *process) isAlive() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func (p *process) sendSignal(signal syscall.Signal) {
	if p.isAlive() {
		_ = p.command.Process.Signal(signal) // Fails only if the process has exited.
	}
}

// terminateProcesses sends signal to all processes, paused ones included, and
// waits for them to exit. Those that are left after timeout get SIGKILL.
func terminateProcesses(processes []*process, signal syscall.Signal, timeout time.Duration) {
	for _, child := range processes {
		child.sendSignal(signal)
		child.sendSignal(syscall.SIGCONT)
	}
	timer := time.AfterFunc(timeout, func() {
		for _, child := range processes {
			child.sendSignal(syscall.SIGKILL)
		}
	})
	defer timer.Stop()
	for _, child := range processes {
		if child.isAlive() {
			<-child.exited
		}
	}
}
