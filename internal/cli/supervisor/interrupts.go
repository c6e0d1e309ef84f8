package supervisor

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// observerName is the observer's argv[0].
const observerName = "lock-interrupt-observer-v1"

// interruptObserver detects Ctrl-C and Ctrl-\. A terminal sends those signals only
// to its foreground process group, so the script that called the supervisor would
// miss them. The observer is another instance of this executable, which joins the
// command's group and reports them. The zero value observes nothing.
type interruptObserver struct {
	input io.Closer
	// signals starts with 0, when the observer has joined the group.
	signals <-chan syscall.Signal
	isReady bool
}

// startInterruptObserver returns the zero value after a failure, which the command
// should outlive. The watchdog reaps the process along with its other children.
func startInterruptObserver(group int) interruptObserver {
	executable, err := getExecutable()
	// The child joins group by itself. With SysProcAttr.Pgid, a job control signal to
	// group could stop it before its exec, which would block this whole process.
	child := &exec.Cmd{Path: executable, Args: []string{observerName, strconv.Itoa(group)}}
	input, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	if err != nil || inputErr != nil || outputErr != nil || child.Start() != nil {
		return interruptObserver{}
	}
	return interruptObserver{input: input, signals: receiveMessages[syscall.Signal](output)}
}

// stop makes o.signals close after the signals that have already arrived.
func (o interruptObserver) stop() {
	if o.input != nil {
		o.input.Close()
	}
}

// runObserverIfRequested returns at once, unless this process is an observer. Then it
// prints 0 and the number of each SIGINT and SIGQUIT until its input ends, and exits.
func runObserverIfRequested() {
	if len(os.Args) != 2 || os.Args[0] != observerName {
		return
	}
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, unix.SIGINT, unix.SIGQUIT)
	signal.Ignore(unix.SIGHUP, unix.SIGTSTP, unix.SIGTTIN, unix.SIGTTOU)
	if group, err := strconv.Atoi(os.Args[1]); err != nil || unix.Setpgid(0, group) != nil {
		os.Exit(1) // The group has already ended.
	}
	_ = json.NewEncoder(os.Stdout).Encode(0)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		waitForPendingSignals()
		signal.Stop(signals) // It first delivers the signals whose handler has started.
		close(signals)
	}()
	for received := range signals {
		_ = json.NewEncoder(os.Stdout).Encode(received) // A dead watchdog also ends the input.
	}
	os.Exit(0)
}

// waitForPendingSignals returns once the kernel has delivered any pending SIGINT and SIGQUIT. The
// thread that it chose for them may not have run yet. It delivers the lowest number first.
func waitForPendingSignals() {
	alarms := make(chan os.Signal, 1)
	signal.Notify(alarms, unix.SIGALRM)
	_ = unix.Kill(os.Getpid(), unix.SIGALRM)
	<-alarms
}
