package hostprocess

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

const childArgument = "print-timer-slack"

// The child prints its process ID and the slack of its main thread, before and after the restart. The monitor thread inherits that slack.
func init() {
	if len(os.Args) < 2 || os.Args[1] != childArgument {
		return
	}
	printTimerSlack := func() {
		slack, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		fmt.Println(os.Getpid(), slack)
	}
	printTimerSlack()
	SlowMonitorThread()
	printTimerSlack()
	name, _ := os.ReadFile("/proc/self/comm")
	_, _ = os.Stderr.Write(name)
	os.Exit(0)
}

func TestProgramRestartsOnceWithTheMonitorThreadsSlack(t *testing.T) {
	child := exec.CommandContext(t.Context(), os.Args[0], childArgument)
	output, err := child.Output()
	require.NoError(t, err)
	expected := []string{fmt.Sprint(child.Process.Pid, monitorTimerSlack.Nanoseconds()), fmt.Sprint(child.Process.Pid, workerTimerSlack.Nanoseconds())}
	require.Equal(t, expected, strings.Split(strings.TrimSpace(string(output)), "\n")[1:])
}

func TestRestartKeepsTheProcessNameOfASymbolicLink(t *testing.T) {
	executable, err := os.Executable()
	require.NoError(t, err)
	link := filepath.Join(t.TempDir(), "linked-name")
	require.NoError(t, os.Symlink(executable, link))
	output, err := exec.CommandContext(t.Context(), link, childArgument).CombinedOutput()
	require.NoError(t, err)
	require.Contains(t, string(output), "\nlinked-name\n")
}
