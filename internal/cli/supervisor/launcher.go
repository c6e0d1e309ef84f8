package supervisor

import (
	"encoding/json"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// launcherName is the launcher's argv[0].
const launcherName = "lock-launcher-v1"

// launcher is the command's process before its execve(2). That call can block, and Go's
// fork would block the watchdog with it. The launcher can be killed meanwhile.
type launcher struct {
	processID int
	// input is nil once the launcher may execute the command.
	input *os.File
	// reports has "" when the launcher is ready, and then the cause of any failure.
	reports <-chan string
	isReady bool
}

func startLauncher(arguments []string, caller callerGroup) (launcher, error) {
	// The child joins the caller's group by itself. With SysProcAttr.Pgid, Ctrl-Z could stop it
	// before its exec, which would block this whole process.
	child := newChild(launcherName, append([]string{strconv.Itoa(caller.ID)}, arguments...)...)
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
	if len(os.Args) < 5 || os.Args[0] != launcherName {
		return
	}
	runtime.LockOSThread() // execve keeps the parent-death signal of the calling thread only.
	setParentDeathSignal()
	input, reports := openInheritedPipe(os.Args[1]), json.NewEncoder(openInheritedPipe(os.Args[2]))
	// With the ID 0, the launcher keeps its own group.
	if err := unix.Setpgid(0, parseIntegerArgument(os.Args[3])); err != nil {
		_ = reports.Encode("join the caller's process group: " + err.Error())
		os.Exit(1)
	}
	_ = reports.Encode("") // A dead watchdog also ends the input.
	if _, err := input.Read(make([]byte, 1)); err == nil {
		path, err := exec.LookPath(os.Args[4])
		if err == nil {
			err = &os.PathError{Op: "exec", Path: path, Err: syscall.Exec(path, os.Args[4:], os.Environ())}
		}
		_ = reports.Encode(err.Error())
	}
	os.Exit(1)
}
