package supervisor

import (
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// newChild returns another instance of this executable, in its own process group.
func newChild(name string, arguments ...string) *exec.Cmd {
	return &exec.Cmd{
		Args:        append([]string{name}, arguments...),
		Stdin:       os.Stdin,
		Stdout:      os.Stdout,
		Stderr:      os.Stderr,
		SysProcAttr: &syscall.SysProcAttr{Setpgid: true},
	}
}

// startConnectedChild is startChild with new pipes, and returns this process's ends of them.
func startConnectedChild(child *exec.Cmd) (input, output *os.File, err error) {
	inputReader, input, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer inputReader.Close()
	output, outputWriter, err := os.Pipe()
	if err != nil {
		return nil, nil, err
	}
	defer outputWriter.Close()
	return input, output, startChild(child, inputReader, outputWriter)
}

// startChild passes the descriptor numbers of input and output as child's first arguments.
// Cmd.ExtraFiles would overwrite descriptors 3 and 4, which the user may have opened for the command.
func startChild(child *exec.Cmd, input, output *os.File) (err error) {
	if child.Path, err = getExecutable(); err != nil {
		return err
	}
	arguments := []string{child.Args[0]}
	for _, file := range []*os.File{input, output} {
		if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFD, 0); err != nil {
			return err
		}
		arguments = append(arguments, strconv.Itoa(int(file.Fd())))
	}
	child.Args = slices.Concat(arguments, child.Args[1:])
	return child.Start()
}

func parseIntegerArgument(argument string) int {
	value, err := strconv.Atoi(argument)
	if err != nil {
		panic(err)
	}
	return value
}

func openInheritedPipe(argument string) *os.File {
	descriptor := parseIntegerArgument(argument)
	unix.CloseOnExec(descriptor)
	return os.NewFile(uintptr(descriptor), "pipe")
}
