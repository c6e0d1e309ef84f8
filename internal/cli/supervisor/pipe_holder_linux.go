package supervisor

import (
	"errors"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"
)

// pipeHolderName is the argv[0] of a process that keeps the kill pipes for which the watchdog has no descriptors.
const pipeHolderName = "lock-pipe-holder-v1"

// startPipeHolder starts a process that inherits pipesByTarget. It exits when all of their
// targets have ended, when commandPipe is closed, or when the calling thread ends.
func startPipeHolder(commandPipe killPipe, pipesByTarget map[int]killPipe) (processID int, err error) {
	child := newChild(pipeHolderName, strconv.Itoa(commandPipe[0]))
	child.SysProcAttr.Pdeathsig = unix.SIGKILL
	if child.Path, err = getExecutable(); err != nil {
		return 0, err
	}
	descriptors := []int{commandPipe[0]}
	for target, pipe := range pipesByTarget {
		child.Args = append(child.Args, strconv.Itoa(target))
		descriptors = append(descriptors, pipe[:]...)
	}
	// Cmd.ExtraFiles would need free descriptors to renumber these.
	setDescriptorFlags(descriptors, 0)
	defer setDescriptorFlags(descriptors, unix.FD_CLOEXEC)
	if err := child.Start(); err != nil {
		return 0, err
	}
	processID = child.Process.Pid
	_ = child.Process.Release() // It fails only on Windows. waitForCommand reaps the child.
	return processID, nil
}

func setDescriptorFlags(descriptors []int, flags int) {
	for _, descriptor := range descriptors {
		_, _ = unix.FcntlInt(uintptr(descriptor), unix.F_SETFD, flags) // It fails only for a closed descriptor.
	}
}

// runPipeHolderIfRequested returns at once, unless this process is a pipe holder.
func runPipeHolderIfRequested() {
	if len(os.Args) < 3 || os.Args[0] != pipeHolderName {
		return
	}
	NotifySignals()
	commandPipe := []unix.PollFd{{Fd: int32(parseIntegerArgument(os.Args[1]))}}
	for targets := os.Args[2:]; len(targets) > 0; {
		if readyCount, _ := unix.Poll(commandPipe, int(maxScanInterval.Milliseconds())); readyCount > 0 {
			break
		}
		targets = slices.DeleteFunc(targets, func(target string) bool { return hasTargetEnded(parseIntegerArgument(target)) })
	}
	os.Exit(0)
}

func hasTargetEnded(target int) bool { return errors.Is(unix.Kill(target, 0), unix.ESRCH) }
