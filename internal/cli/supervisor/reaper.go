package supervisor

import (
	"encoding/json"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// reaperName is the reaper's argv[0].
const reaperName = "lock-reaper-v1"

// runReaperIfRequested returns at once, unless this process is a reaper. Then it runs the
// watchdog, and exits with 0 once that and every process that it has left are gone.
//
// The watchdog is the reaper's only child, so each orphan that it adopts is the command's.
// It therefore also finds a process group that is too new to have a killPipe.
func runReaperIfRequested() {
	if len(os.Args) != 3 || os.Args[0] != reaperName {
		return
	}
	NotifySignals()
	hideFromProc()
	instructions, events := openInheritedPipe(os.Args[1]), openInheritedPipe(os.Args[2])
	watchdog := newChild(watchdogName)
	err := adoptOrphans()
	if err == nil {
		err = startChild(watchdog, instructions, events)
	}
	instructions.Close()
	if err != nil {
		_ = json.NewEncoder(events).Encode(event{Outcome: &outcome{StartError: &StartError{"start the watchdog process: " + err.Error()}}})
	} else {
		resumeUntilExit(watchdog.Process.Pid)
		killAndWait(0, callerGroup{}, nil)
	}
	events.Close()
	os.Exit(0)
}

// resumeUntilExit sends child SIGCONT whenever it stops, and reaps it.
func resumeUntilExit(child int) {
	for {
		var status unix.WaitStatus
		switch _, err := unix.Wait4(child, &status, unix.WUNTRACED, nil); {
		case errors.Is(err, unix.EINTR):
		case err != nil, status.Exited(), status.Signaled():
			return
		default:
			_ = unix.Kill(child, unix.SIGCONT)
		}
	}
}
