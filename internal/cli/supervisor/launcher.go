package supervisor

import (
	"encoding/json"
	"os"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

// launcherName is the launcher's argv[0].
const launcherName = "lock-launcher-v1"

// launcher is the command's process before its execve(2). That call can block, and Go's
// fork would block the watchdog with it. The launcher's group can be killed meanwhile.
type launcher struct {
	processID int
	// input is nil once the launcher may execute the command.
	input *os.File
	// reports has "" when the launcher is ready, and then the cause if execve fails.
	reports <-chan string
	isReady bool
}

func startLauncher(arguments []string, isForeground bool) (launcher, error) {
	child := newChild(launcherName, arguments...)
	child.SysProcAttr.Foreground, child.SysProcAttr.Ctty = isForeground, unix.Stdin
	input, output, err := startConnectedChild(child)
	if err != nil {
		return launcher{}, err
	}
	return launcher{processID: child.Process.Pid, input: input, reports: receiveMessages[string](output)}, nil
}

func (l *launcher) isWaiting() bool { return l.input != nil }

// executeCommand ignores a failed write, after which the launcher's exit status follows.
func (l *launcher) executeCommand() {
	_, _ = l.input.Write([]byte{0})
	l.input.Close()
	l.input = nil
}

// runLauncherIfRequested returns at once, unless this process is a launcher.
func runLauncherIfRequested() {
	if len(os.Args) < 4 || os.Args[0] != launcherName {
		return
	}
	runtime.LockOSThread() // execve keeps the parent-death signal of the calling thread only.
	setParentDeathSignal()
	input, reports := openInheritedPipe(os.Args[1]), json.NewEncoder(openInheritedPipe(os.Args[2]))
	_ = reports.Encode("") // A dead watchdog also ends the input.
	if _, err := input.Read(make([]byte, 1)); err == nil {
		path, err := exec.LookPath(os.Args[3])
		if err == nil {
			err = &os.PathError{Op: "exec", Path: path, Err: syscall.Exec(path, os.Args[3:], os.Environ())}
		}
		_ = reports.Encode(err.Error())
	}
	os.Exit(1)
}
